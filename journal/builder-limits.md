# A builder's rates, monthly traffic and disk

## Problem

A volunteer could pause a builder, but not bound what it takes while it runs. A limit must not trip the builder's own stall timeouts, and
must cost nothing where none is set.

## Rates

| Option | Result |
|---|---|
| Wait before each request | Not built. One response of 8 MiB would still arrive at the link's speed |
| Wait in the fetch engine after each chunk | Not built. A chunk has up to 400 kB, which is 3 s of silence at 1 Mbit/s, and the hedging rules would see a stall |
| Pace every body in the HTTP client, in slices of 4 ms, first come first served | Chosen. The engine sees a slow link, which it already handles. A poll waits for one slice of each other body |

Without a limit, the client has no shaper and wraps nothing. `governor` was not used, because its waiters are not served in order.

Pacing the reader was not enough. At 8 Mbit/s the interface carried 1.92 times the limit in an 8 s window, although the whole transfer took the
right time: the kernel had grown each receive buffer to megabytes. reqwest exposes neither `SO_RCVBUF` nor the descriptor, so a connector layer finds
the socket by its addresses, and sizes the buffer to the rate times the round trip. That alone gave 1.07.

`tests/system/builder/traffic_limits_hold.py` reads the counters of the builder's interface, behind a NAT. The figures are the highest rate of any 8 s, as
a share of the limit, with a debug build on a loaded machine. The upload limit is half of the download limit.

| Download limit | Runs | Download | Upload |
|---|---|---|---|
| 8 Mbit/s | 1 | 1.07 | 1.04 |
| 20 Mbit/s | 20 | 1.01 to 1.04 | 1.01 to 1.03 |
| 100 Mbit/s | 1 | 1.05 | 1.00 |

At 1 Mbit/s, four connections are about 550 kB ahead from the start, which is 1.68 in 8 s. The script uses a longer window there. That run also showed a
loss that the short ones could not: 200 s of inputs took 615 s. With no other operator to ask, the planner restarts a run that is still fetching
after 60 s, and its backoff outlasted the 2 s for which a cancelled download waits for the next run. A limited builder now waits for a further quarter of the download's
age. With that it took 204 s. The restart itself remains, and counted 12 abandoned runs for 8 completed ones, so the script fails at that rate; it needs a download below 4 Mbit/s for each run. An unlimited builder on an equally slow link still discards its download.

Uploads at 1 Mbit/s reached 1.13, because each slice of 500 bytes was a packet. An upload's slice now has at least 4 KiB, which gave 1.04 in any 80 s, with 1.07 for downloads.

## Monthly traffic

It uses the daily counts and the 32 days of a volunteer's cache, so both limits treat a wrong clock alike. Active runs finish, because their bytes would
otherwise be wasted. A builder without runs used 650 bytes a second on its interface, of which 530 were counted.

## Disk

| Option | Result |
|---|---|
| Measure the directory, and evict | Not built. A walk of 100 GB of inputs takes too long, and a build can write in between |
| Count what runs declare | Not built. Most declare nothing, and may still write 64 GiB |
| Fixed shares, applied through the existing limits | Chosen. Only pinned inputs had no bound, so a run now waits until its own fit |

The cost is that one build gets only 40% divided by the slots. In `tests/system/builder/disk_limit_holds.py`, a builder with 200 MB peaked at 147 MB, and at 642 MB without the key.
Inputs count by their contents, so trees of very small files take more than their share.
