# The odds rule

## Problem

The score rule counts every vote alike, so its threshold is set by the heaviest possible colluders. The roster tool had to
cap weights far below the large operators' capacity ([weight-cap.md](weight-cap.md)), and a quarter of the slots were idle
during a rebuild. The odds rule weighs a vote by how unlikely its operator was to be drawn.

## Arithmetic

| Option | Result |
|---|---|
| Floating point, as in the prototype | Rounds in both directions. Not built |
| An integer mantissa and exponent | Never reaches 0, so one unasked vote at the end of the order makes every judge walk the whole roster. Not built |
| A walk limit that grows with the number of vouchers, as in the prototype | A binding's witnesses can then fail without the vouchers that it omits. It is now a planted bug |
| **128-bit fixed point** | Rounding down is monotone, and a walk ends once both terms are 0. A risk below 1e-37 leaves only the count clause |

Judging 12 vouchers takes 1.0 µs, the draw included, and deriving a rule 0.17 ms (`measure_evidence`, one run on a
loaded machine). The planner and the benchmark's bound run the same `Walk` with `f64`.

## The score stays as a floor

The first design asked only for `min_operators` vouchers. A mirror sends only a binding's witnesses to a client whose
policy the target implies, and `default` no longer implied `three`: a few light operators among many skips have high odds and
a low score. So the score must also have reached `min_operators`.

A fixed threshold above that is not implied. Letting such a policy pass by the odds too would add their risks and change
what the file says, so it keeps the score, and `policy explain` warns.

## Weights

The cap is `1 / (2 f)` of the total. Over 67 skews at each of five sizes from 5 to 1,000 operators, no quorum exceeds 25
votes or costs more than its capacity gains over equal weights. A target with a fixed threshold gets 1.5 times the mean instead, because the
score's risk grows with the colluders' weight. The search over thresholds is gone.

## Selection

One search serves both rules. It skips candidates in the order of their cost for their vote's value, and then tries single
changes. On 14 candidates it finds the minimum under the score rule, and is within 2% of it under the odds rule.

`MAX_POOL_FACTOR` went from 3 to 8 and `CONGESTION_COST` from 10 to 4, as in the prototype. Neither was measured by itself.
A quorum of 7 gave one lead instead of two, and colluders then poisoned 30% of the runs in a test, so
`SPECULATION_VOTE_SHARE` went from 0.2 to 0.22.

Simulated `deep --unlimited-links`, one run for each cell. Each pair is f65d1ca, then this change.

| Scale | Operators | Seed | Builds per action | p90, s | p99, s | p100, s |
|---|---|---|---|---|---|---|
| 1 | 400 | 11 | 12.75, 11.51 | 383, 275 | 412, 300 | 761, 676 |
| 0.25 | 100 | 11 | 9.96, 9.54 | 252, 229 | 274, 293 | 447, 595 |
| 0.25 | 100 | 12 | 9.96, 9.36 | 246, 212 | 289, 259 | 567, 650 |
| 0.25 | 100 | 13 | 9.72, 9.26 | 249, 221 | 375, 293 | 375, 335 |
| 0.25 | 400 | 11 | 13.50, 13.05 | 139, 121 | 173, 171 | 523, 380 |
| 0.25 | 30 | 11 | 4.16, 4.19 | 299, 297 | 323, 323 | 437, 457 |
| 0.25 | 30 | 12 | 4.35, 4.33 | 280, 278 | 302, 300 | 471, 684 |
| 0.25 | 30 | 13 | 4.17, 4.15 | 294, 297 | 648, 391 | 649, 391 |

With 30 operators the count clause decides under either rule. The tail is noisy: with format 2's action ids, and so other
draws, the second row's p99 and p100 were 249 and 441 s.

## Disputes on small networks

A dispute proof needed `min_operators` dissenters from each value, so an even split among four operators was
inconclusive. The first repair asked only for more dissenters than can collude. The fault benchmark then failed: its two colluders
among seven operators exceed the policy's tenth, had been held off by `min_operators`, and now moved reproducible packages to `serial`.
So a proof needs `min_operators` dissenters again, or as many as a roster of three or four can leave. Of 24 two-valued packages on four
operators, none is inconclusive, and neither is any of 24 always-differing ones on three.

Three operators that split two to one were still inconclusive: 21 of 24 two-valued packages in one run. Those records are exactly what
one liar and a reproducible package give, so no rule can use them as a proof.

| Option | Result |
|---|---|
| Operators repeat their runs, and a later run counts as dissent | Built. It is sound, and each round settles three quarters of the two-valued packages. The scheduler gives up in the log, because an equal record leaves no trace there |
| Count the runs of both levels in one proof | A package that reproduces at each level, with other bytes at `serial`, would have a proof |
| Run the `serial` level without a proof, and bind what all three agree on | Changes only the judge, and admits no foreign bytes. But one colluder can then move a reproducible package to `serial`, and most packages that also differ there stay inconclusive |
