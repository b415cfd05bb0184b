# A replaced file kept its size and second

Found by an independent model-run test of sandbox version 3. It took `cp -p old new; touch -m new; mv new file` under `make -j`.

**Cause.** A regression of sandbox/explicit_access_time_is_lost.md. The file's time was a token, and every token counted as a time that the program had chosen.

**Fix.** A token records whether its modification time is implicit. The supervisor's own `touch` keeps the access time.

**Cost.** None.

**Tests.** `replacement_with_an_explicit_access_time_takes_a_second`, and the script `sandbox/replaced_file_keeps_its_second`.
