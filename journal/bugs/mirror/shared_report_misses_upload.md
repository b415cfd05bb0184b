# A shared report misses an upload

Found by a test in CI, which then failed in 41 of 96 parallel runs.
Directly after an output's upload, a mirror still reported its packages as unavailable.

**Cause.** Since equal requests share a report, a finished one was reused for four times its duration, although no entry of the log tells of an upload.

**Fix.** A finished report is reused only if it covers 1,000 derivations or more, where that saves work. Such a report can still be up to 10 s old.

**Test.** `a_package_is_unavailable_while_no_mirror_stores_an_output_of_its_runtime_closure`, unchanged.
