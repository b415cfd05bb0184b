# Launchers with a fallback dropped variables

Found by an independent model-run check of launchers.
Once `hearth` had run from two disks of one machine, programs lost variables such as `spring.profiles.active`.

**Cause.** Such a launcher was a script of `/bin/sh`, and dash drops each variable whose name is no identifier.

**Fix.** The [fallbacks of launchers](other_machine_rewrites_launchers.md), which caused it, are undone. `/bin/bash -p` passed the script too, but drops an exported `PS1`.

**Test.** The script.
