# Where the time goes at full size

## Questions, written before the runs

One machine of 32 cores cannot hold these: `large` has 10,000 builders of 9 MB or more each, and `deep` at scale 1 needs about 36 cores for its hosts.

| | Question | Workload |
|---|---|---|
| 1 | Does `large` at scale 1 finish on real processes, and at what p99? | `generate large --seed 901`, with the crowd's packages added |
| 2 | Does that hold across three sites 80 ms apart, with 56 installs a second, while the planner, the log's leader and a mirror lose power at peak and one site is cut off? | the same, from the same saved setup; if that is not possible, `generate deep --seed 902` |
| 3 | Where does the time of the main job go, and how does it compare with 0.1.0 on the same machines? | `generate deep --seed 903` |

All have home links and `--input-cache-gib 60`. None of these seeds had been simulated or run.
