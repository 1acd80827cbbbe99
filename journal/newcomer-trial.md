# A newcomer's trial of release 0.5.0

A model that had read no code followed the README and the guides, from a fresh clone of 5fab1461, on three cores. Fourteen network namespaces on one bridge were the hosts, each with its own `/var/lib` and a host name. Rounds lasted 10 s.

## What ran

| Step | Result |
|---|---|
| `make demo`, and the README's commands for a local network | They work as written. |
| The ceremony of nine operators, and its trial round | The same |
| Two pools, with `add-worker` and `worker join`, and then `remove-worker` down to one worker and to none | They work, with the stumbles below. A used, a truncated and a wrapped token, and a join before the coordinator's restart, each gave the right result or named the cause. |
| The replacement of operator 3, beside both pools | Five approvals, and the new roster published 17 rounds later. |
| The example wallet in Go, with the first network file, after that change | It paid its token. |
| `make release` | 6 min with cold caches. The archive's binary ran `demo --workers 2`. The image's binary ran in a `chroot` as its user. |
| The npm packages in an empty project | npm kept the one verifier that fits. The package's example and `petrel-verify` ran across the roster change. |
| After the changes below, with only the packages of fa62f0ab: the ceremony, both pools, the roster change, and the TypeScript guide before and after it | The guide's wallet paid both withdrawals, and no pool reported itself as slow. |

Not run: `make test`, systemd, `useradd`, HTTPS, nginx, a container engine, and the builds for macOS and arm64. `opstest` covers those of the manual's steps that need no engine.

## Stumbles

| Stumble | Change |
|---|---|
| A mistyped `--peer-address` joins, and the worker is `active`. Each round then waited 4 s and left its operator out as `slow`. No log named the cause, and after a restart `status` showed nothing either. | Peers log `a peer's worker is unreachable`, once a minute for each operator, and the new alert `PetrelShufflesSkipped` fires at the operator itself too. [The failure margin had counted that operator,](bugs/margin-counts-unreachable-worker.md) and now omits it. A check in `worker join` was rejected: a worker behind NAT cannot dial itself, and it cannot see the others' firewalls. |
| A healthy new pool reported itself as slow until its restart, in three of three pools. A self-test whose layout ended gave no result, so no later one started. | The [review of pools](reviews/release-pools.md) found and [fixed it](bugs/lost-worker-ends-self-tests.md) at the same time. |
| `network inspect` did not show the key epoch, which the operators sign and cannot change. | It does. |
| After the roster change, `status` still said that the amendment "applies if" a key is adopted. | It calls that amendment a proposal. |
| A release lacked `petrel-sdk`, so its signature did not cover the code that encrypts. | `make release` builds it. |
| The guide's `go build` of the wallet left out the vector kernels, and the worker warned of that. | The command has `GOEXPERIMENT=simd`. |
| Both TypeScript examples failed with a syntax error in a project from `npm init`, which is CommonJS. | The pages name `.mjs` files. |
| The TypeScript guide's worker stopped with `uncharged_input` in a network that had been tried before. The message is clear. | The page asks for a new network. |
| A worker that has left ends with exit code 1 and "refused", so its unit restarts it until it is disabled. | The guide mentions the message. The code stays, since the worker cannot tell this from `--lost`. |
| The archive's documents link to the journal and the examples, which it lacks. | None |

## Files as people save them

Each new input format was saved again in 10 to 45 ways, such as with CRLF, a byte order mark, UTF-16, or a stray comma.
The formats were the hosts file, `entries.json`, `worker.toml`, `worker.key`, `workers.json`, the secret of `verify-worker`, both token key files in Go, the private one in TypeScript, and saved amendments with a roster change.

None was misread, and none crashed a program. The refusals name the cause, except for a hosts file with lone carriage returns, which gives "1 operators, expected 3 to 33". A time with a space in place of `T` is refused in the files that Petrel writes itself. We changed neither.
