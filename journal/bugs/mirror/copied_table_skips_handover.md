# A cloned or restored mirror relied on an earlier handover

**Found** by reading, in an independent model-run test of the operator's tools.

**Causes.** A table did not record for which `url` its handover was complete, so a clone reported another mirror's. And a check after a restart, which awaits
nobody, was repeated only after an hour, although a restored disk may lack a copy that a silent holder relies on.

**Fix.** The progress is bound to `url`. A check that lacked an answer is repeated as soon as that mirror answers.

**Cost.** One query a second to such a mirror. A changed `url` needs a full handover.

**Test.** `a_table_from_another_mirror_needs_its_own_handover`, and `a_check_that_a_holder_did_not_answer_is_repeated_when_it_answers`.
