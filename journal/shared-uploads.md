# Uploads over home links

## Problem

At 20 to 50 Mbit/s, 38 outputs of 30 MB were built 684 times where 152 would do. Four causes combined:

- Every voucher sent a whole copy, all at once, in one request each.
- Those requests filled the link's buffer, so polls timed out and the builder counted as offline.
- The record waited for the upload, so the lease expired and the action was built again.
- reqwest's `read_timeout` also runs while a body is sent, so every upload ended after 90 s.

## Who uploads

The first design elected one voucher, the one that could finish soonest, with another taking over on failure. The draw
chooses the vouchers without regard to their links, so all of them may be slow: 1.5 GB take 600 s at 20 Mbit/s, and 240 s at
the fleet's best 50. An election also needs offers, which a withholder can understate.

Frames can be verified one by one, so the mirror instead assigns different frames to every voucher that connects. There
is no estimate to trust. Resuming, takeover and the choice of the fastest become one rule: a stream gets the next unassigned
frame, and after 2 s without one, any missing frame. The scheduler takes no part.

Uploads are keyed by the hash of the stored header, so all sharers have the same offsets, and frames go straight to their
place in the file. Merging differently compressed copies would have needed a second pass over the file, or a reorder buffer
that a withholder could fill.

## What each change gains by itself

`benchmarks/slow_uplinks.sh` with 8 outputs of 30 MB and one of 240 MB: 480 MB, 27 builds needed, a bound of 38 s. Four builders
at 20, 30, 40 and 50 Mbit/s use CUBIC. Each is in a network namespace behind a router with a 3 s `tbf` buffer. The variants
ran side by side on one heavily loaded machine, three times each.

| Variant | Installable, s | Runs | Sent, MB | Longest round trip of a probe, s |
|---|---|---|---|---|
| 8aa4b1e | reported 65, 58, 78; the first two installs failed | 60, 63, 60 | 1,329, 1,224, 1,668 | 3.0, 3.0, 3.0 |
| Chosen | 33, 35, 35 | 29, 27, 27 | 501, 502, 501 | 0.41, 0.36, 0.31 |
| Only the first voucher gets frames | 116, 87, 66 | 28, 27, 27 | 502, 502, 502 | 0.33, 0.39, 0.29 |
| Fixed 4 MiB chunks instead of the window | 34, 39, 40 | 27, 27, 28 | 493, 493, 495 | 1.6, 2.0, 2.5 |

The last two were one-line patches, to `select_parts` and `get_chunk_size`. The first voucher is not the fastest one, so that row
is worse than a real election, which was not built. The window costs 1.5% more bytes, in request headers.

## On separate machines

Eight builders, two each at 20, 30, 40 and 50 Mbit/s and 40 ms from three mirrors, roll out 40 outputs of 30 MB and one of
1.5 GB. The policy needs 123 builds, and the bound is 240 s.

| Run | Installable, s | Runs | Sent, GB |
|---|---|---|---|
| 1 | 207 | 126 | 2.93 |
| 2 | 196 | 123 | not recorded |
| 3 | 164 | 126 | 2.96 |
| After 72 s, one of the large output's three vouchers is paused for good, and another is killed for 10 s | 245 | 123 completed | 2.95 |

Each install succeeded at its first attempt. Sharing beats the bound, because the bound assumes one link for the largest output.

## Wrong guesses

- The window first seemed to gain nothing: even 8aa4b1e showed round trips of 0.2 s at most. The rate limit was on the sender's
  own interface, where Linux limits what each socket may queue. Only a forwarding hop behaves like a modem.
- The backlog estimate divided the remaining bytes equally among the vouchers. They reported 130, 69 and 48 s for one upload, so
  the slowest refused work for too long. With measured shares they reported 118, 115 and 122 s.
- Compression first ran after the record was released. An upload can be announced only once its header exists, and a large output
  compresses for longer than a mirror waits before it asks for a rebuild. Compression is now part of the run.
- Separate rules for a stalled and a slow mirror could each be reset by one byte of progress. One timer now measures the deficit
  against an eighth of the best other mirror's rate.
- A cache answers 202 while it fetches, and the fetcher then asked a mirror. So a shared cache would have saved nothing for any
  blob that takes over 2 s. Builders now wait for a source in `cache_urls`. Clients do not wait for peers, who could stall them.

## Left open

- A mirror's restart discards its unfinished uploads.
- A publisher sends each source to every replica, although they can copy from each other.
- Downloads have no delay-based window, so a deep buffer on the downlink can still delay poll responses.

## The exact rules

[Uploads](../docs/transfer.md) outlines the life of an output. These are the timeouts and limits of release 0.2.0. [Slow sources](slow-sources.md) later gave takeovers a budget.

### Failures

| Event | Result |
|---|---|
| A voucher fails, is slow or withholds its frames | A voucher that has had nothing to send for 2 s takes them over. |
| A voucher sends a corrupt frame | Only its request fails. A frame is assembled from one operator's bytes and verified before it is written. |
| The link drops, or the builder restarts | The upload resumes. A mirror keeps the verified frames for 10 minutes after the last request. |
| The mirror restarts | An upload of at least 1 MiB resumes with the frames that pass a new verification. Its file in `blobs/.uploads` is deleted if no uploader returns in 10 minutes, or the disk is nearly full. |
| The blob does not fit on the mirror's disk, or a write fails | The mirror refuses the upload and deletes its partial file. |
| The mirror does not respond | The next one is asked after 1 s plus 1 s for each MB, or 10 s at most. |
| The mirror fails or stalls in mid-upload | The builder waits 0.5 s longer for each MB that the mirror holds, up to 45 s, and then asks the next. |
| The mirror is over 8 times slower than another | That counts as a stall. If no other rate is known, a long upload measures one for 2 s. |
| The mirror confirms a blob and does not serve it | Another mirror lists the blob as missing, and builders upload it there. |
| No mirror takes the blob | The builder tries for 10 minutes or more, again after each pause of an hour, and whenever a mirror lists it as missing. Until then it keeps the blob, beyond `max_output_bytes`, and the record in its outbox. Each successful upload lets it retry two others at once. Otherwise it retries one at a time, at an interval that grows from 0.5 to 5 s. |

Vouchers whose zstd versions compress a blob differently do not share frames. The first complete copy ends all uploads.

`hearth_builder_restored_outputs_total` counts the repeated uploads.

### Flow control

| Rule | Value |
|---|---|
| Unacknowledged upload bytes | what the link delivers in one round trip plus 250 ms, which bounds the delay of polls and records |
| Chunk size | 8 KiB to 16 MiB, with a 10 s timeout, which doubles up to 40 s when a request reaches it. An upload as a whole has no timeout. A 413 limits that server's chunks to 1 MiB, and each further one halves them. |
| Blobs of up to 16 KiB | one request each, and 32 at once for each mirror |
| Hedging | no second copy goes to a mirror that has itself been late in the last 5 s, or has timed out within its current timeout |
| Queues | one for each mirror and size class (up to 1, 16 and 256 MiB, and larger), so a small blob never waits for a large one |
| New runs | none while the unfinished uploads need more than 60 s |
| Long downloads | a run that lacks 64 MiB of inputs after 10 s frees its slot for another run, and waits for one when it has them all. At most as many runs as slots do so at once |
| Leases and speed estimates | count only the build. A run waits up to 10 minutes, plus 1 s for each MiB, for an input that is still being uploaded. |
