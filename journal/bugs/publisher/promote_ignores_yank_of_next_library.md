# `promote` passed a yanked library if the replaced one was yanked too

Found by an independent model-run check of replacements. No user could install its dependents afterwards.

**Cause.** The target's own build decided whether the library was installable, although clients get the check's.

**Fix.** The check's builds count for the replaced set.

**Cost.** Two more queries, only if the source has a package that the target has yanked.

**Test.** tests/system/publisher/promote_ignores_yank_of_next_library.sh.
