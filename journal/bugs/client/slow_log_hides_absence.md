# A slow but healthy log made `search` and `diff` exit 4

**Found by.** A run of the client's integration tests.

**Symptom.** `without_the_log_only_acceptance_is_an_answer` failed once at a load average above 100: `search absent` was
"not known" while the log was up.

**Cause.** These commands gave the log the 1 s of an optional confirmation, although they report an absence only with
one.

**Fix.** They wait for the 5 s of a required confirmation. `search` does so only without a match.

**Cost.** While the log is silent, the commands that inspect a package take 4 s longer, and a search without a match 5
s.

**Test.** The script.
