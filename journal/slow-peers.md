# Slow peers

**Problem.** In [`large` with faults](large-rollout.md#with-faults), one mirror had 46% of steal time and fell behind the log. The other two then copied 0 to 40 blobs a second, also from each other,
while each received 200 to 300 uploads a second. One's repair queue grew to its limit of 65,536 variants, and all three failed `/health`.

**Invariant.** A slow or lagging peer delays only the copies that only it can give.

## The cause

The run's metrics showed that the copying mirror had idle cores, and that its peers saw only 10 to 30 misses a second. So each of its 64 slots was held for seconds.

- A new blob was copied without a query, from its upload's target and then from every other peer. So any blob that the healthy peer lacked waited for the slow one, for up to 6 s.
- A miss takes the peer's lock on the log's state, which a lagging follower holds nearly always. It also made that peer start its own copy, with the priority of a request.
- A batch then repeated its 16 blobs singly, one after another, in the same slot.

It is no regression: the first run, with an earlier build, has the same growing queue at 20 to 120 copies and 250 to 1,300 misses a second.

## The rules

| Rule | Reason |
|---|---|
| A blob is located by a query, and its copy asks the peer that has it first | It then waits for no peer that lacks it. The others remain as hedges, so a false answer withholds nothing |
| Each source has its own slots, and takes one while it holds fewer than are free, of 128 | One busy source gets 64 as before, and stalled ones always leave some. A repair needs three times as many free |
| A blob waits at every peer that has it, and is queried again after 4 s or more | It goes to the first free one, also if that peer got it later |
| Only sources, evicted outputs, and blobs whose holder refused or missed the query are copied unlocated | A query restores no evicted output, and a busy peer may still serve. These have their own slots |
| What a batch does not deliver returns to the queue, and is copied singly | One blob holds up no other |

## Results

`mirror/slow_peer_delays_other_copies` delays one mirror's downloads by 5 s during a release of 1,500 outputs. Each figure is one run on a shared machine.

| | Load average | Longest time that one fast mirror lacked a blob of the other | Blobs over 6 s |
|---|---|---|---|
| Before | about 100 | 34.7 s | 816 |
| Slots for each source, but requests still copied unlocated | 270 | 14.6 s | 655 |
| With requests located too | 450 | 9.8 s | 10 |
| The same, twice more | about 200 | 1.4 s; 5.6 s | 0 |

The rest are probably blobs that one fast mirror had just copied from the slow one, and that the other located at its next query. The change has not run at full size.

**Wrong guess.** Requests seemed few and urgent enough to skip the query. But a scheduler requests many new outputs, and repeats that.

**Not taken.** A limit of requests for each peer inside the fetcher would send every waiting blob back through a query whenever a healthy peer is busy.

**Cost.** A copy starts one round trip later, and up to 20 ms more while other queries are sent. A mirror runs up to 128 copies instead of 64. No protocol changed.
