# A renamed host's launchers check the lock file

Found by an independent model-run check of [the fix for cloned machines](cloned_machines_count_as_one_checkout.md), which caused it.
After a change of the host's name, a project's launchers exit 2 and ask for `hearth sync` whenever the lock file differs from the profile.

**Cause.** A renamed host looks like a clone, whose launchers must check.

**Fix.** None. Without the check, a clone runs another machine's version, which is worse.

**Test.** The script, as an expected failure.
