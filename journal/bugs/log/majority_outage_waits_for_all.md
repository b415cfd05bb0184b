# log/majority_outage_waits_for_all

Found by the model checker. After a majority has been down, the log resumes only when every replica has returned or is declared lost.

**No safe rule resumes sooner.** Take five replicas of which a and b are recovering, c and d answer, and e is silent.

- In the first run, no disk is lost, and e has nothing that the others lack.
- In the second, a, b and e acknowledged one more entry without c and d. Then a and b were restored from backups of just before it. That is a minority, so the entry must survive.

The four disks and all their messages are equal in both runs, so a rule that resumes in the first loses the entry in the second. More recovering
replicas only add such runs. With one recovering replica and three running ones, those elect a leader and the first rule applies. So the wait follows
from the promise that a restored minority loses nothing. Only a counter that a restore cannot roll back, or the operator's `declare-lost`, separates
the runs. [../recovery.md](../../recovery.md) has the model's trace.

**Expected failure:** `four_of_five_replicas_resume_after_an_outage_without_an_operator` in crates/hearth-consensus/tests/group.rs.
