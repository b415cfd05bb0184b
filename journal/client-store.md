# The client's store, profiles and state

## Problem

A kill, a power loss or a full disk at any point must leave a valid store, and a client's answers
must never go backward, across processes and restarts.

## Decisions

| Question | Chosen | Passed over, and why |
|---|---|---|
| What marks a tree as valid | Its name in `store/`, given only after a flush | A database of valid paths, as in Nix, is a second thing to keep consistent and to repair. |
| What an interrupted install leaves | Trees in `staging/`, hashed again before reuse | Trusting them is right after a kill and wrong after a power loss, and the client cannot tell which happened. |
| Concurrent installs | One lock for the store | A lock per blob would let two installs overlap, but each already saturates the link or the disk. Queries take only the state's lock, so `why` does not wait for a download. |
| Releases in a profile | Each requested package keeps its own closure | With one release per profile, installing anything upgrades everything, and one package that is still building blocks all others. |
| `install` of an installed package | Moves it to the latest release | Doing nothing, offline, is faster, but leaves a script that runs `install` on an old version without a word. |
| A damaged `state` file | An error | Starting afresh would accept an old release. |
| Finding peers | Off by default | Browsing by default tells every machine on a public network what a user installs. |

## What went wrong on the way

- `syncfs` reports a writeback error to descriptors that were open when it happened, but to a new
  descriptor only if nobody has seen it yet. A background flush with its own descriptor could
  therefore have hidden an error from the final flush. The final one now uses a descriptor that is
  opened with the store's lock. This was found by reasoning, and has no test.
- `init` replaced a `settings.toml` that was provisioned before the trust file, and with it the
  policy. A run over variants of the file showed it: every malformed variant was "accepted".
- An empty policy file parsed as the default policy. It is now an error.
- The first mDNS timeout was 500 ms. A second install within a second then found no peer, because a
  responder repeats a record at most once a second. The timeout now covers the second query.

## Checks

`tests/interop/store-faults.sh` copies a mounted ext4 image after killing an install at growing
delays, which keeps what reached the device and drops the page cache. With the flush removed on
purpose, it fails with a damaged tree.
