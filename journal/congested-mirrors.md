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

## What failed or was left out

- Raising the limit by the ratio of the peak to the current rate. With 50 kB/s readers and 4% of noise, the model's link stayed at 59%, because each
  small step looked like a failed probe and lowered the peak. A fixed step of a quarter gives over 90%.
- Treating every rate below the peak as spare capacity. One earlier burst then disabled admission for 50 s on a real link.
- Accepting a probe that gained 8%. With 25% of noise in the rate, the model's limit rose to 17 times its target. Noise still raises it, by half at 15%.
- Equal ranking on every builder. A packet capture showed the fleet on one mirror at a time, at a third of the total rate, so the cost has a jitter now.
- Probing again after 12 packet times on average. Goodput in the Rust test was 89%.
- Rates reported by builders, which would work behind a proxy: anyone could then throttle a mirror. Not built.
- Halving a builder's concurrency. Not built: without timeouts, more requests waste nothing.
