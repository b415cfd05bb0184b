# One state machine for every role

## The problem

At 8aa4b1e the log's state was derived in five places (the replica's rows, the ledger, the mirror's bound blobs, the
evidence index and the dashboard's model), and a release was resolved in five. The ledger replayed the whole log into memory,
and each resolved release cost about 15 MiB for 60,000 packages, so a scheduler held 3.6 GB after 450 small releases. The log
knew only action ids, so the scheduler searched old releases for the recipe of a lost output.

## Options

| Option | Why it lost or won |
|---|---|
| Snapshot the ledger | Start-up gets faster, but memory still grows with history |
| A resolved graph for each release, on disk | 60,000 rows for each of 300 releases a day, nearly all equal to the parent's |
| A resolved graph for each channel, in memory | About 10 MB for each channel (computed), a second of loading each at a restart, and nothing for a release that is no longer the latest |
| The publisher puts derivation ids in the trie | A core change would rewrite 40,000 leaves, and replicas would still have to check them |
| **Derivations as shared rows, with one row for each package of each channel** | Chosen |

A derivation id hashes a recipe and the derivations below it, so it is known at publication, and equal subgraphs of all
releases and channels are one row. Bindings never change, so a row is resolved once. A release writes rows only for the
packages that it invalidates. The reverse dependencies are one list for each name, shared by all channels and never pruned:
a stale entry costs one lookup, whereas exact lists for 20 channels would be 5.6 million edges.

Memory holds only the derivations of live releases that are not final. The status of an older release is its package count
minus its unfinished derivations, which are those in memory plus those that later releases removed unfinished. The rows of
the latter go stale, and are evaluated again at each query. A first design froze a superseded release's counts. That breaks
P3: its scheduled actions still finish, a client installs them, and the status would still say "building".

## What it costs

The replicas now resolve releases inside their serial apply step. In exchange they can count a package's draws
([redraws](redraws.md)) and answer a release's status linearizably, which ends the contradictions between schedulers.
A 200-byte release can now invalidate 60,000 derivations, so a release pays the channel's quota for its parent's
derivations.

A `Schedule` entry does not repeat the action's inputs. The replicas compute them, so an item is 64 bytes however many
inputs it has, and a recipe with 2,000 inputs needs no larger leaf. The state stores the specification by action id.

A test applies random histories on two channels, with disputes, failures, speculation and reverts. After each step it compares
every release's status with a full recomputation, also in a follower that restarts after each entry.
