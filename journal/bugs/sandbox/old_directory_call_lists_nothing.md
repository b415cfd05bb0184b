# A program on an old glibc saw every directory as empty

**Found by.** An independent model-run check of the sandbox.

**Symptom.** It listed 0 of 3 files, and the build succeeded.

**Cause.** The filter answered `getdents` with ENOSYS. glibc before 2.28 uses it, has no fallback, and its callers take the error for the end.

**Fix.** From profile version 5, the supervisor answers it with the sorted listing of `getdents64`. Both records have the same length, so one byte moves. Of the other calls that fail with ENOSYS, each is
optional in Linux or newer than the calls that replace it, so programs have a fallback.

**Tests.** The script, and `getdents_lists_names_and_types_from_version_5`, which also pins version 4.
