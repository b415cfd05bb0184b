# Root's files have another owner under `hearth run` (open)

**Found by.** A model-run replay of other projects' bug reports.

**Symptom.** For an unprivileged user without a real `/pkg`, `ssh` refuses an included configuration file that root owns.

**Cause.** A program needs `/pkg`, and an unprivileged process can mount only in a user namespace. That may map no user
but its creator, so `stat` reports the overflow id for root's files. `ssh` requires 0 or its own id.

**Failed attempts.** As user 65534 on Linux 7.3:

| Attempt | Result |
|---|---|
| A mount namespace without a user namespace | `unshare` fails |
| `uid_map` with `0 0 1`, alone or beside the user | EPERM |
| The user mapped to 0 | root's files still have the overflow id |

**Rejected.** Mapping the user to the overflow id would satisfy `ssh`, but every user's files would then pass ownership
checks, and the user's name and home would be those of `nobody`. Faking `stat` with a preloaded library misses static programs
and cannot tell root from other users. A seccomp or ptrace supervisor outside the namespace could, but it would have to
outlive every descendant and answer each `stat`; that was not built. A setuid helper needs root once, as `hearth link` does.

**Test.** client/nix-user-chroot-61-ssh-bad-owner.sh, which is expected to fail.
