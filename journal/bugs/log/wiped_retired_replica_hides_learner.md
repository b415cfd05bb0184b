# A wiped retired replica hid its successor

**Found by.** An independent model-run test of the log.

**Symptom.** A lagging founder, a restored one and a retired one with an empty disk resumed a log without an acknowledged yank, with no command of an operator.

**Cause.** Recovery waited for a learner only if a voter was absent.

**Fix.** It always waits for learners. A first fix waited only if a voter had lost its disk, but a retired founder that is
restored from a backup looks intact.

**Cost.** After an outage of a majority, a learner that never starts must be declared lost.

**Test.** The script, log/restored_retired_replica_hides_learner, and `a_learner_must_answer_although_every_voter_looks_intact`.
