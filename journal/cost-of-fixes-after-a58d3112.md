# What the fixes after a58d3112 cost the main job

d4089df8 against a58d3112, alternately, on 32 idle cores of an AMD EPYC machine. The seed was new, and no run had a violation.

```sh
hearth-bench generate deep --scale 0.1 --time-factor 0.008 --seed 270110811 --output-directory workload
hearth-bench run workload --input-cache-gib 60
```

| | a58d3112 | d4089df8 |
|---|---|---|
| p99, s | 30.7, 31.2, 32.5 | 30.5, 34.0, 32.1 |
| p100, s | 74, 56, 68 | 56, 73, 77 |
| 90% of the demand, s | 22.4, 22.9, 22.8 | 23.2, 23.2, 22.0 |
| Runs for each action | 5.68, 5.67, 5.68 | 5.66, 5.67, 5.65 |
| CPU time of the whole command, s | 726, 702, 764 | 686, 757, 721 |

The median p99 is 3% higher, which three runs cannot resolve. No link is full at this scale, so it shows nothing about the changes to transfers.
The log's rate and the sandbox's overhead have not been compared.
