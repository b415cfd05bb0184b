# A clone's new checkout disables the other's check

Found by an independent model-run check of [the fix for renamed hosts](renamed_host_never_frees_new_clone.md), which reopened it.
Two clones of one disk share a home and a machine id. After one replaced its checkout, the other's launcher ran a version that its lock file does not name. 0.2.0 has it too.

**Cause.** That `sync` takes the other's record for its own under an earlier name, and removes it.

**Fix.** None was built. A marker that keeps the check on, and that `gc` ignores, would serve both cases.

**Test.** The script, as an expected failure.
