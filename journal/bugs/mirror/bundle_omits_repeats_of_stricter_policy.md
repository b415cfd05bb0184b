# A bundle omits the repeated runs that a stricter policy needs

**Found** by an independent model-run test. After a mirror's upgrade, a client with `min_operators = 5` refused a package that it had installed before.

**Cause.** The assembler included repeated runs only if the log may count them. A client counts them on every roster, and a stricter rule may need them for its dispute proof.

**Fix.** They are required whenever the target does not imply the request's draw rule. Such a client's bundle is as large as with a58d3112. See [message sizes](../../message-sizes.md).

**Test.** tests/system/mirror/bundle_omits_repeats_of_stricter_policy.py, and in CI `repeated_runs_complete_the_dispute_proof_of_a_stricter_policy_on_a_large_roster`.
