# Root without capabilities could not start an alias inside a view

**Found by.** An independent model-run test of the sandbox.

**Symptom.** The launcher failed to write `uid_map`, although `/pkg` had its packages already.

**Cause.** `extend_host_view` (f619e9a7) entered a user namespace, in which root cannot map its id without CAP_SETFCAP.

**Fix.** The [mirror around an alias](alias_hides_files_from_find.md) needs no mount, so the launcher enters no nested user namespace.

**Test.** tests/system/client/nested_alias_needs_user_namespace.sh.
