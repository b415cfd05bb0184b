# Confirmations that do not grow with a channel's yanks

## The problem

A replica read every yank of the channel under the state's lock for each install, and sent the list: 33 kB and 5.6 ms at 2,000 yanks.
On a slow link five lists missed the install's 1 s, and a yanked version from a stale source was installed.

## Options

None but the last was built. The sizes are computed.

| Option | Result |
|---|---|
| List only the yanks after the client's checkpoint | Unsound: a source can omit an earlier yank under a current checkpoint. |
| A Merkle map of yanks, in a new rules version | A proof of absence for each package of the graph, which is more than the list. |
| The replica derives the graph from the roots | A constant request, but each distinct install reads a build graph of up to 40,000 packages. |
| A Bloom filter of the graph's names | False positives and the scan both grow with the yanks. |
| Always send the names' fingerprints | 6 kB to each replica for 1,500 packages, even on a channel without yanks: a new timeout on slow uplinks. |
| Fingerprints when they pay, and a digest of the known yanks | Chosen. It needs no rules version, and changes no row. |

## The design

The state keeps each channel's yanks in memory behind an `Arc`, ordered by a 4-byte fingerprint of the package. A reader clones the
pointer under the lock, and reads without it. The list on disk is unchanged, so old and new replicas share snapshots. A start reads it once.

A filter has the graph's fingerprints and a hash of the leaf indexes of the yanks that the bundle showed. If the replica's yanks of those
packages below the client's checkpoint have that hash, it lists only later ones, and the client adds its own back. So the majority's rule is the old one.

| Form | Sent | Lists |
|---|---|---|
| Limited | first; without fingerprints for over 256 packages | up to 64 yanks, or one for every 8 packages |
| Unlimited | after a 422 | any number, of the graph's packages |
| Unfiltered | after a 400, which an earlier release answers | the whole channel |

The signed request hash covers the filter and whether the known yanks were omitted. Every form is complete for the graph, so a proxy
or a replica that forces another form hides nothing. A 422 follows the replica's read barrier, so the log is up, and the client then waits for 5 s.

A confirmation now covers certain packages only. If a newer release adds one, the log is asked again.

## A mistake

The first build encoded the filter with `hearth_core::encode`, which adds a version byte. Every replica answered 400, the client fell back, and
all answers were right. Only the script with the slow link showed it. The Rust test now checks the number of listed yanks.

## Costs and what remains

- Every role holds the current yanks in memory. A yank copies that index if a reader holds it.
- An old replica costs a new client one more round trip, and sends the whole list. So the bug lasts until a majority is upgraded.
- A graph of over 256 packages on a channel with many yanks takes two round trips, and 4 bytes a package for each replica.
- A mirror still reads all of a channel's advisories for each distinct bundle. That is under no lock, and before the 1 s starts.
