# A publish undid a release that arrived during its downloads

Found by an independent model-run test of publishing and Debian. Both commands exited 0, and the channel went back to the older
library.

**Cause.** The expected sequence was set only with package names.

**Fix.** It is always the sequence that the command saw at its start. Cost: the slower command exits 3.

**Test.** `publish_does_not_undo_a_release_that_arrives_during_its_downloads`.
