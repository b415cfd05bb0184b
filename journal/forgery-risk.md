# Computing the draw and its forgery risk

## Problem

Replicas derive `Evidence` entries, so all of them must get the same order and the same threshold, bit for bit, on any
machine. The log judges after every record, and a client draws once for each action of a graph.

## The draw

| Option | Verdict |
|---|---|
| Sort by exponential keys, `-ln(u) / weight` | needs `ln`, which differs between math libraries, and hashes every operator for every action |
| Sample with replacement and skip repeats | integer only, but the last operators of an uneven roster take millions of tries |
| A Fenwick tree, copied for each action | O(n) for the copy, although 20 picks are enough |
| Sample from the remaining weight, stepping over the drawn intervals | chosen |

Only the last was built. It takes 1.0 µs for the first 20 of 400 operators, and the roster's size enters only through a
binary search. A full order is quadratic, but the judge stops once the vouchers that are still ahead cannot reach the
threshold, which is after at most three times their number.

## The risk

With equal weights, the state (colluders drawn, honest operators drawn) is a Markov chain, and a dynamic program over it is
exact. It gives 2.5e-3, 4.3e-5, 6.4e-7 and 7.4e-8 for thresholds 3, 5, 7 and 8 with 40 of 400, as the design predicted.

With unequal weights the state is a set. Treating each pick as independent, with the colluders' initial share, is simple
but unsound: honest operators leave the pool too, and the share can grow. Sampling cannot resolve 1e-7 in milliseconds. So
we keep the same chain and give it the worst case in each state: the lightest colluders and the heaviest honest operators
have left. By a coupling argument it has never drawn fewer colluders than the real draw, for any set of that size.

- A property test compares the bound with an enumeration of all orders, for random weights and random colluder sets.
- 100,000 real draws agree with the exact figure within 4 standard deviations. On an uneven roster of 100, the measured
  rate lies between half the bound and the bound.
- Deriving a threshold takes 0.1 ms for 400 operators and 5.8 ms for 4,000, with a doubling search over thresholds.

The program uses only addition, multiplication and division in a fixed order, which IEEE 754 defines exactly. A golden test
pins the bits of one result. The colluding fraction is rounded to millionths first, because `0.07 * 100` is
7.000000000000001 and would round up to 8.
