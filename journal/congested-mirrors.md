# Congested mirrors

**Problem.** When a fleet's requests divide the mirrors' links below 2 KiB/s each, builders timed out, discarded their partial frames and asked again.
The links stayed full and nothing arrived. Installs shared a full link equally with hundreds of builders.

## Choice

| Part | Why |
|---|---|
| The mirror admits responses by what TCP acknowledges (`server/admission.rs`) | Bytes handed to the socket rise with each admission, by a send buffer, so they would feed back into the limit. `TIOCOUTQ` does not |
| A builder leaves a mirror only for one that a probe shows to be faster (`congestion.rs`) | A buffering proxy hides the link from the mirror, and so do the benchmark's links. Longer timeouts alone would let a stalling mirror hold a builder |
| Frames resume at the first missing byte, from any copy with the same checksum | The remaining timeouts and resets then cost only the bytes in flight |

## Results

One run each, on a machine with a load of 80 to 160. The changes were not timed one by one, but the benchmark's links hide themselves from the mirrors,
so only the last row shows admission.

| | Before | After |
|---|---|---|
| `congested_mirrors_deliver_nothing` | no vote for 90 s; another run finished in 71 s | 76 s, and 2.34 MB for at most 2.4 MB of inputs |
| The same with half the rate | no vote for 90 s | some votes, but no program within 146 s. All downloads advance equally, and the bound is 107 s |
| `deep --scale 0.05 --seed 61 --cache-share 0`, mirrors of 3 Mbit/s: p99; egress. The simulator has 236 s; 205 MB | 322 s; 343 MB | 262 s; 234 MB |
| `full_link_starves_installs`: an install of 2 MB; builders' share of the link | over 200 s; 98% | 6.2 s; 97% |

## The collapse at half the rate

**Wrong guess.** The planner cancelled a run every two seconds, and each cancellation discarded its batch. A download now outlives its run while
another waits for the same input (`shared_download.rs`). By itself that changed nothing: still no vote in 190 s.

A packet capture then showed that the inputs had never reached a mirror. Three vouchers each sent each library of 12 kB to three mirrors, every request
took longer than its fixed timeout of 10 s, and the retries kept the links full. That timeout now doubles up to 40 s, and such a mirror gets no hedge.

| Half the rate, one run each, at a load of 100 to 300 | Result |
|---|---|
| Before | no program in 190 s |
| Downloads that outlive their runs | no program in 190 s |
| Also the doubling timeout (debug build) | every program after 131 s, the first after about 105 s. The driver still reports a stall at 94 s |

The goodput is not measured. A mirror ends a body of 16 KiB after 46 s, so small uploads still collapse below about 400 bytes/s a request (computed).

## What failed or was left out

- Raising the limit by the ratio of the peak to the current rate. With 50 kB/s readers and 4% of noise, the model's link stayed at 59%, because each
  small step looked like a failed probe and lowered the peak. A fixed step of a quarter gives over 90%.
- Treating every rate below the peak as spare capacity. One earlier burst then disabled admission for 50 s on a real link.
- Accepting a probe that gained 8%. With 25% of noise in the rate, the model's limit rose to 17 times its target. Noise still raises it, by half at 15%.
- Equal ranking on every builder. A packet capture showed the fleet on one mirror at a time, at a third of the total rate, so the cost has a jitter now.
- Probing again after 12 packet times on average. Goodput in the Rust test was 89%.
- Rates reported by builders, which would work behind a proxy: anyone could then throttle a mirror. Not built.
- Halving a builder's concurrency. Not built: without timeouts, more requests waste nothing.

## The exact rules

[Blobs](../docs/blobs.md#full-links) outlines the limit on concurrent responses, which is at least four. These are its
thresholds in release 0.2.0.

| Rule | Value |
|---|---|
| The link is full | if the rate has stopped rising, and slow connections carry over three quarters of it and outnumber the limit that it would give. A connection is slow below 256 KiB/s, if it had unacknowledged bytes at either end of the second and sent fewer than three requests in it. The limit then falls by 15% a second |
| The limit rises | by a quarter when connections at 256 KiB/s carry a quarter of the rate, or slow ones under 40% ([why](false-congestion.md)). It also does so when the rate falls 8% below its peak, and stays if the rate follows. So slow readers do not leave the link idle |
| Builders | send `Priority: u=7`, and come after [the caches' fills](slow-sources.md). They get what other readers leave of the limit, and at least a quarter of it |
| Installs and mirrors' copies | may reach four times the limit, whatever builders hold |
| `Retry-After` | 1 to 60 s, spaced so that refusals take about 2% of the link |
| Whatever the limit | one install's request is admitted every 2 s, and one builder's every 10 s |

A builder leaves a slow mirror only for one that is four times as fast, which it learns from its other downloads or from
a small probe. Until then it sends no hedge, and its stall timeout is suspended while 1,460 bytes arrive every 60 s. So
an overload costs time but few bytes, also behind a proxy that buffers responses. While every mirror is below 128 kB/s
for each request, it asks for the deltas of blobs from 1 KiB, and below 29 kB/s it interrupts a batch for them.
