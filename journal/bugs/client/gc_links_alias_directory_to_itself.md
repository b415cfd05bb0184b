# `gc` linked an alias directory to itself

**Found by.** An independent model-run test of the sandbox.

**Symptom.** After a return to an earlier version and `gc`, recorded alias paths failed with ELOOP.

**Cause.** `remove_unused_aliases` (f619e9a7) replaced an entry with a symlink to its successor even if the entry was that successor.

**Fix.** Such an entry stays.

**Cost.** None.

**Test.** tests/system/client/gc_links_alias_directory_to_itself.sh.
