# Running several sandbox versions

Fixes to sealing change what builds compute, and an old action must rebuild to the same bytes. Root layers had already changed between
f65d1ca and 4ae497b under one profile version: of 23 probe actions built by both binaries, three differed (file modes in a layer, a layer's
capability, and a path of 3,215 bytes).

Raising the version alone would strand open actions, evicted outputs and pinned releases. So one binary runs versions 2 and 3, and the recipe's
format selects between the two behaviors of version 2. Root layers take the recipe's version, and those of format 2 have their own cache keys.

The stub is assembled once per version. A run-time flag would have been a smaller change, but a longer stub leaves less room for trampolines,
which changes the sites that version 2 patches, rightly or wrongly.

`crates/hearth-executor/tests/old_actions` pins the 23 results of each released binary. Its f65d1ca test failed before format 2 was restored.
It cannot pin what depends on the real time or the host: recent archive times, deadlines and `ioctl` requests on extents.
