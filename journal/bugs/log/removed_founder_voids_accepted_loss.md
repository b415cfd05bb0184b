# log/removed_founder_voids_accepted_loss

Found by an independent model-run test of the core. `--accept-data-loss` had no effect while the process of a replaced founder still ran.

**Cause.** A replica with an empty disk asks the founders, so its acceptance named the removed one. Every named replica had to answer, and the others never ask that one.

**Fix.** Only named voters must answer. The membership of the acceptance now identifies the replicas that can have continued in its epoch.

**Cost:** none.

**Test:** the script, and `an_acceptance_applies_without_an_answer_from_a_removed_replica_that_it_names` in recovery_rule.rs.
