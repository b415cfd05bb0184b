# One consistent dissenter among three operators (no fix exists)

**Found by** an independent model-run test.

**Symptom.** If one of three operators always builds other bytes, the action is `inconclusive` and nothing installs it.

**Proof.** Operators A and B report `x` in every run, and C reports `y`. Either C is honest and its host changes the
output, or the recipe is reproducible and C lies. The records are the same in both cases, so the verdict is too. `Local`
would let one colluder make any reproducible package local. Accepting `x` would install bytes with two vouchers under a
policy whose `min_operators` is 3. No other verdict installs. A fourth operator decides the action.

**A second check.** Repeats and the serial level do not help: a liar can send whatever an honest C would, in any protocol. A local build that a client
starts without a proof admits no foreign bytes, but is the same `Local` that one colluder must not cause. The proof stands.

**Test.** tests/system/governance/three_operators_one_dissenter.py is an expected failure.
