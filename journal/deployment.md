# Deployment

## Problem

Following the manual of 0.1.0 gave a backup without the TLS files, foreground starts that could not bind port 443, and a proxy whose error log
linked addresses to submission IDs. No test ran the manual, so none failed. `opstest` now extracts its shell blocks and runs them.

## Decisions

Alternatives were reasoned about, unless they have numbers.

| Question | Chosen | Alternative |
|---|---|---|
| Backup | All of the directory but `data/`, following links | A list of files goes stale, as it had. A `backup` command would reimplement tar. |
| Port 443 in the foreground | A shell with the unit's ambient capability | `setcap` is lost at each upgrade, and applies to every user of the binary. |
| Keys at rest | age with a passphrase, which can be a systemd credential | With only the keys as credentials, the operator cannot destroy `share.key`, and `approve` cannot sign. That is supported too, and logs the first. |
| Encryption in `operator init` | New keys inherit the passphrase of `--identity-key` or of an existing key, and an existing plain key is an error | Encrypting it in place would break the rule that `init` changes no file, and would hide that a plain copy may be in a backup. |
| Which `share.key` to erase | Only a file that has the hash of the one loaded at the start, or that decrypts to the roster's key | Release 0.2.0 erased whatever it could not prove to be another key. Keeping every unreadable file would keep this network's key whenever the passphrase file was removed after the start. |
| A key in both the directory and the credentials | The directory's | Otherwise `operator init` could generate keys and publish others. |
| When to check an `api_url` | Before handling the first frame of its operator | Key generation can end within milliseconds of the last connection, so a background check races with the peer's exit. A barrier would be a new ceremony step. |
| An `api_url` that does not answer | A warning. Only an answer from another operator is a refusal. | Certificates and firewalls often come later, and an amendment can change the URL. |
| Image | A shell script that writes the OCI layout, checked with skopeo and umoci | go-containerregistry adds many modules for one layer and three JSON documents. |
| Root certificates in the image | Go's fallback roots, which add 1.9 ms to each start | The build machine's bundle would make the image irreproducible. |
| Compose network | The host's | Published ports can replace client addresses by the bridge's, which makes all clients one. |
| Release signature | `ssh-keygen -Y` | OpenPGP and Sigstore need a program or a service that a server may lack. |

## One parallel sort

Input IDs had a counting sort on their first 12 bits, and outputs a merge sort. Real payloads share a prefix and would all fall into one bucket, so
the merge sort stays. `BenchmarkSortIDs`, three alternating runs on an idle 32-core AMD EPYC:

| IDs | Counting sort | Merge sort |
|---|---|---|
| 60,000 | 6.6, 6.7, 7.3 ms | 8.5, 8.8, 8.2 ms |
| 2,000,000 | 187, 188, 198 ms | 156, 145, 151 ms |

We expected the merge sort to lose at both sizes. It costs under 2 ms of an ordinary round.

## Files as people save them

Each set-up format was rewritten with other encodings, line endings and white space. None was misread. The refusals are texts that JSON or TOML forbid,
or invalid values. One message was wrong: the TOML parser reported a no-break space as `Â`, its first byte.
