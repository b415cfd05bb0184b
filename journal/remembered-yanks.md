# Remembering yanks

## The problem

A bundle cannot prove that an entry is absent, yet a profile replaced its yanks with those of each new bundle, and a pinned
query under a current checkpoint was called confirmed without the log. A review's counterexample hid a yank that the client
had seen, with no request to the log. Every apt download is a pinned query.

## Options

| Option | Result |
|---|---|
| Ask the log in every query | Rejected: a successful install must not need the log, and the yank is still forgotten while the log is down. |
| Refuse a bundle that lacks a known yank | Rejected: it turns a source's omission into unavailability, though the client has the entry. |
| Keep the latest advisory of each version in the verified state, and merge it into every graph | Chosen. Bundles also carry withdrawals, one leaf for each version that was ever yanked. |

Only the log's confirmation now makes an answer `confirmed`. A first `install` under a current checkpoint still does not ask the
log, so a source can hide from it a yank that the client has never seen; `upgrade`, `sync`, `audit` and apt ask.

The per-profile files of the previous version have no leaf index. They enter the state below every signed advisory.
