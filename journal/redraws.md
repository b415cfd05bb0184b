# Redraws, and the rules that bind outputs

## The problem

At 8aa4b1e a `Schedule` entry listed opaque digests. With `k` inputs that each have two honest variants, a scheduler could
draw for all `2^k` actions of a package, find one that its colluders win, and then steer the inputs to it. Only the quota
limited that: its burst of a million draws gives a risk of about 7% (computed).

## Options

| Option | Result |
|---|---|
| Release the seed only once the inputs are bound | No quorum can start early, so speculation is lost, which had measured 23% at p99. It is also not enough: variants that earlier releases bound can still be combined freely |
| One draw for each derivation, seeded by the release | Unlimited speculation and no round trip for seeds. Unsound: many derivations converge to one action through equal outputs, so the publisher of any channel could draw again and again for another channel's action |
| A refuted action passes its draw to the final one | Unsound for the same reason: a draw that is known before its action id can be selected |
| One open speculative action for each recipe | The scheduler refutes it by steering one input, which leaves `k + 1` draws |
| A stricter threshold for the second draw only | Nearly free in the usual case, but every binding and client needs a second rule. Not built |
| **One speculative and one final action for each derivation, at half the risk each** | Chosen. With 400 equal operators the threshold rises from 8 to 9 |

## The independent check of the stages

A model that had written none of the rules checked them against P1 to P4 before they were built. Its findings:

| First rule | Counterexample | Rule now |
|---|---|---|
| A dispute is judged together with the bound siblings | 40 colluders copy one honest run's random `doc`. That is 41 vouchers, so it is bound, and every other honest run then "disputes" a reproducible `out` | A dispute looks at one output alone |
| Outputs are bound one by one, `out` first | The scheduler controls the order of arrival, so the rare `doc` is bound first and `out` never is | The first binding covers every output without a dispute proof |
| A local copy must reproduce every bound sibling | No retry reproduces a unique `doc`, so the dependent never finishes | Only siblings that are mounted together, with three attempts |
| `serial` ends by a verdict | With few capable operators, one silent colluder keeps it pending | The scheduler can abandon it |
| A client checks a binding against all bound siblings | A later binding could withdraw an acceptance | Each binding lists what it was checked against |
| A client accepts any variant that passes its policy | A source chooses the variant, and with it the draws of the dependents | Only the bound content |

Disputed outputs are not bound singly at either level. Otherwise colluders could bind a rare `doc` at the base level, and no
`serial` run would match it.
