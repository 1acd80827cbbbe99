# Making the manual readable

## Problem

The manual of release 0.2.0 was short, but many of its sentences made sense only to a reader who knew the code. No page defined "label" for an
operator. Several authors then added release 0.3.0 at the same time, which left some passages outdated or doubled.

## Method

A model that had not seen the code read the manual at commit 0764656, and marked the passages that needed a second reading. It then rewrote them, and consulted
the code where the meaning was in doubt. A script counted the sentences and table cells of the marked passages that did not survive unchanged. So the counts
are model-labelled, and include some clear sentences that changed together with their neighbours. No second reader has tested the new text.

| Page | Marked sentences |
|---|---|
| `docs/operations.md` | 175 |
| `docs/architecture.md` | 75 |
| `docs/security.md` | 72 |
| `docs/cli.md` | 54 |
| `CHANGELOG.md` | 40 |
| `docs/http-api.md` | 39 |
| `sdk/typescript/README.md` | 22 |
| `README.md` | 13 |
| `docs/testing.md` | 13 |
| `docs/spec.md` | 8 |
| `docs/openapi.yaml` | 6 |
| `docs/auditing.md` | 4 |
| `docs/integration.md` | 4 |
| `docs/explorer.md` | 1 |
| `docs/spec-shuffle.md`, `docs/spec-format-1.md` | 0 |
| All | 526 |

Only the changelog's section for 0.3.0 was marked, and `docs/performance.md` was left out. The descriptions in `docs/openapi.yaml` were read after some of the code.
In the specification, a sentence was not marked if only its mathematics was hard.

Each passage was given one kind of problem:

| Kind | Sentences | Example |
|---|---|---|
| Several facts in one sentence, or a missing step of the reasoning | 237 | "Four replaced at once are then five faults, and rounds stop." |
| A missing subject or an ambiguous pronoun | 97 | "It signs a seal over its own and those that its peers named." |
| An undefined term | 62 | "The new rule starts three labels later." |
| A fragment, often in a table cell | 90 | "8 KiB, then 431; within 5 s" |
| Outdated, doubled, or belonging in the journal | 40 | "They are published after the second cutoff." |

The guides for wallets, auditors and the explorer had just been rewritten, and needed few changes.

## Decisions

- The operations manual became six pages, because an operator who answers an alert does not need the ceremony.
- The glossary is ordered by a submission's path and not by the alphabet, because most definitions use the ones before them.
- The rules of the cascade's schedule were table rows, which had no room for reasons. They are now paragraphs.
- The arithmetic of floods moved to [flood-quotas.md](flood-quotas.md), and the goal numbers are defined in the [index](README.md#goal-numbers).

## Added facts

| Fact | How it was checked |
|---|---|
| A certificate in a systemd credential is not renewed without a restart. | `LoadCertificate` reads `$CREDENTIALS_DIRECTORY`, whose content systemd fixes when the service starts. This was not run. |
| nginx's `limit_conn` skips unfinished headers, and counts whole IPv6 addresses. | nginx's manual states the first, and our zones use `$binary_remote_addr`. This was not run. |
| `GOMAXPROCS=2` runs eight threads. | `tuneRuntime` multiplies the value by four unless a cgroup's limit set it. |
| The disk plan | It is calculated from 2.2 kB and 296 bytes for each submission. |
| The steps for stolen keys | They combine the procedures for amendments, handovers and abandoning a network. No test runs them as a whole. |
