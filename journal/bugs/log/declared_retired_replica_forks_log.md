# log/declared_retired_replica_forks_log

Suspected by an independent model-run test of the log, and reproduced on real processes. Replica 3 was replaced by replica 4 while replica 2 was down.
Replica 1 was restored from an earlier backup. Replicas 1 and 2 then asked for `declare-lost 3`, and with it they served a second log.

**Cause.** By a declaration the operator states that the declared and the restored replicas are a minority. That held for the current voters, and not for the
earlier ones, which were all that the two disks knew.

**Fix, if either disk lists the new replica as a learner.** That is the usual case, because the leader refuses the amendment once it knows that replica 2 is down.
A recovery that omits a declared voter now also needs an answer from each learner, or its declaration.

**Cost.** After an outage during a replacement, the operator must start or declare the new replica too.

**Later fix.** The replacement now waits for replica 2, so the two runs below no longer have equal disks: [log-epochs.md](../../log-epochs.md).

**What no rule of recovery can fix.** Replica 2 can fail in the moment before the amendment. Then take a second run, in which nothing was replaced or restored, and replica 3 has
died. Replicas 1 and 2 have the same disks and get the same command and messages in both runs, until replica 4 makes contact. They must resume in the second,
so they resume in the first. As in [log/restored_single_founder_forks](restored_single_founder_forks.md), that contact stops them.

**Test:** tests/system/log/declaration_ignores_learner.py, and `a_learner_must_answer_or_be_declared_lost_with_the_voter_that_it_may_have_replaced` in
recovery_rule.rs. The script of this name.

**Without a declaration.** If the retired replica starts with an erased disk, and replica 4 makes no contact, no command is needed. That has no
fix either: the three cannot tell it from a run in which only replica 3 lost its disk. log/erased_retired_replica_forks_log shows it with `PAUSE_NEW=1`.
