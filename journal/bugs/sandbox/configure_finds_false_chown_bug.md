# configure found a bug of chown that Linux does not have

**Found by.** An independent model-run check of the sandbox.

**Symptom.** gnulib's check sleeps, calls `chown` and compares change times. It answered no, so coreutils 9.1 built a `cp -a` that fails on every symbolic link, on every builder alike.

**Cause.** The stub reports the first change of a file after a sleep, but did not count `chown`, `chmod`, `unlink` or `rmdir` as changes.

**Fix.** From profile version 5, all ten such calls have the class of `mkdir`. The filter's EPERM for a foreign owner now precedes the stub's rule, which would have allowed the call.
The cost is one stop for each new call site of `chown` and `fchmod`, and a rebuild of every command. `bind` to a path still reports nothing, because the filter cannot tell it from a TCP `bind`.

**Tests.** The script, and `removal_and_change_of_mode_or_owner_follow_a_sleep`, which makes each of the ten calls.
