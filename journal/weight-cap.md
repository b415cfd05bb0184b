# Choosing the weight cap

The [odds rule](odds-rule.md) replaced this choice in format version 3.

## Problem

An operator's draw weight is its capacity, capped. Equal weights give the lowest threshold but load
every operator like the smallest one. Uncapped weights use every machine, but the heaviest tenth of
the operators then hold 45% of the draw, and the threshold rises to match.

## Options

Throughput is the sum of the capped capacities divided by the threshold. For 400 generated operators
(2,500 machines), with the highest cap that each threshold allows:

| Threshold | 8 | 9 | 10 | 11 | 12 | 14 | 18 | 26 (no cap) |
|---|---|---|---|---|---|---|---|---|
| Cap, in slots of speed 1 | 2.6 | 7.8 | 11.6 | 15.1 | 18.4 | 24.5 | 36.3 | 115 |
| Throughput | 124 | 277 | 322 | 335 | 337 | 324 | 284 | 222 |

1. **The highest throughput** picks 12. The curve is flat there, so it pays 20% more builds, records
   and evidence than 10 for 5% more throughput. With 100 operators it can pick no cap at all, where
   the count clause decides everything.
2. **The lowest threshold within 10% of the highest throughput** picked 10 on each of three seeds, 11
   with 4,000 operators, and 9 or 10 with 100. It failed on skewed fleets, as described below.
3. **A search under the target policy's own threshold** is wrong for `three`: its threshold does not
   depend on the weights, so it would remove the cap, and clients that use `default` share the roster.
   The tool therefore ignores a fixed threshold.

The threshold is a step function of the cap, so the tool bisects for the top of each step instead of
trying a grid, which would lose up to a step's worth of capacity.

## Skewed fleets

With one operator that held most of the capacity, option 2 removed the cap and chose a threshold of 41. The sum of the
capacities overstated the throughput, because an operator votes once for each action.

| Rule | Result |
|---|---|
| Option 2, counting at most one vote of an operator for each action | Right for one dominant operator, but 35 to 39 on fleets whose capacities follow a power law |
| That throughput over the square root of the threshold | The same |
| That throughput over the threshold to the power 1.5 | At most 12 for exponents up to 2. Up to a twentieth of the operators, however large, never raise the threshold. |

`choose_weights` used the last. The exponent exceeds 1 because the scheduler uses much of the capacity above the cap by
skipping. Simulated `deep` took the same time at thresholds 9 and 10 and 6 to 12 s longer at 11, with 11.7, 12.5 and 13.4
builds for each action.
