# `gc` kept alias directories

**Found by.** An independent model-run test of the client and the sandbox.

**Symptom.** Each version that was started under another name left a directory of symlinks, even after `remove` and `gc --keep 0`.

**Cause.** Nothing deleted the entries of a profile's `aliases`.

**Fix.** Each directory records its package's tree, and `gc` deletes it with that tree, which stays while a generation or a running program has it.
A program can record its own path, as a virtual environment of Python does. So while the program is installed, a symlink to the current version's directory replaces the old one.

**Cost.** That symlink for each earlier version and name. A directory stays if `gc` cannot create its successor.

**Test.** `gc_removes_only_the_alias_directories_of_removed_trees`, and the script.
