# Root without capabilities could not start an alias inside a view

**Found by.** An independent model-run test of the sandbox.

**Symptom.** The launcher failed to write `uid_map`, although `/pkg` had its packages already.

**Cause.** `extend_host_view` (f619e9a7) entered a user namespace, in which root cannot map its id without CAP_SETFCAP.

**Fix.** Root that has neither CAP_SYS_ADMIN nor CAP_SETFCAP skips the mounts, like a user without namespaces.

**Cost.** For such a process, `find` sees only symlinks around the alias.

**Test.** tests/system/client/nested_alias_needs_user_namespace.sh.

**Open.** For an ordinary user the nested user namespace hides `/proc/PID/fd` of the parent. client/nested_alias_cannot_read_parent_descriptors is expected to fail.
