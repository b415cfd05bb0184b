# `large` at full size, after the fixes of the limits

## Questions, written before the runs

One machine of 32 cores cannot hold 10,000 builders, whose hosts needed 145 cores for 2,600 runs a second.

| | Question | Workload |
|---|---|---|
| 1 | Does `large` at scale 1 finish with its three mirrors of 1 Gbit/s, at what p99, and where does its time go? | `generate large --seed 270110202` |
| 2 | What does it cost if a mirror, the planner and the log's leader lose power at peak, and a third of the fleet returns at once? | the same, from the same saved setup |
| 3 | What do the changes to the fleet's waits gain at scale 1? | `generate deep --seed 270110203`, before and after them |

None of these seeds had been simulated or run.
