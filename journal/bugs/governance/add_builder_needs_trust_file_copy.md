# `add-builder` needed a copy of the trust file

Found by an independent model-run check of the operators' tools.
It exited 2 for a directory whose configuration names a trust file elsewhere. The check against another network's directory caused it.

**Cause.** That check read `trust.toml` in the directory.

**Fix.** It reads the file that the configuration names, if that exists on this machine.

**Test.** The script.
