# An ignored signal shortened a TCP transfer under an RLIMIT_NOFILE of 0

**Found by.** An independent model-run test of the sandbox.

**Symptom.** A blocking `write`, or a receive with MSG_WAITALL, returned a short count.

**Cause.** Since 45dddc50 the thread waits in `poll` before the remainder, and `poll` fails with EINVAL if it has more entries than that limit.

**Fix.** Under a limit of 0 the remainder runs without the `poll`.

**Cost.** Under that limit the remainder can consume a TCP reset, as before 45dddc50.

**Test.** `ignored_signal_shortens_no_transfer_under_a_descriptor_limit_of_zero`.

Version 4 also continues `pwritev2` as it does `writev`, and repeats a TCP receive with MSG_WAITALL and MSG_PEEK from its start. The script checks all three.
