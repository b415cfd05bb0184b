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
