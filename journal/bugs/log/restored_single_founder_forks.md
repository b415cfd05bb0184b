# log/restored_single_founder_forks

Found by an independent model-run test of the log. The sole founder of a log that had grown to three was restored from a
backup older than the growth, and served a second log while its peers were up.

**Cause.** It was every voter that it knew, so it recovered within milliseconds. Its peers offered their amendments once a
second, and a replica with a leader reads no offer.

**Fix.** No replica continues without a leader until it has listened for 3 s. Offers go out every 0.5 s, each in its own task
and with a connect timeout of 2 s; before, one silent peer delayed all by up to 10 s. If contact comes later, a signed summary
shows an applied amendment that the founder's leader lacks after a read barrier. The founder then exits, and refuses its
directory: recovering from it could let the fork's higher term replace the real log. For the same reason a recovery no longer
truncates committed entries for a log of the same epoch.

**What has no fix.** Take two runs. In the first, the log never grew, and the founder restarts. In the second, it grew, the
founder is restored, and no message of a later member arrives for a time T. The founder's disk, key and trust file are equal in
both, and so is all that it receives until T. It must serve within some finite time in the first run, so it serves in the second
for every larger T. Only a refusal to restart such logs unaided would prevent that. So the fork can exist from 3 s after the start
until the first contact.

**Cost.** A start of the whole log takes 3 s longer. The first start of a devnet or a benchmark does not wait.

**Test:** the script, and tests/system/log/refounded_log_outlasts_contact.py for the late contact.
tests/system/log/replaced_machines_found_second_log.py is the expected failure.
