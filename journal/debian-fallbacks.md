# Failed and removed sources under `follow`

Under `--rebuild transitive`, random failures of 1% of Debian 13's sources blocked half of them (simulated). A source that the archive had removed
stalled `follow` if it had a patch, or if its files left the mirror before the channel had them.

## The dependents of a failed source

| Option | Problem |
|---|---|
| treat it as `use_archive` | it leaves its cycle, which changes the roots of the other members and its own. It may then build, return, and fail again |
| import the `.deb` files of its last accepted build | the root was resolved for the archive's current version, which an older file may not satisfy |
| always the archive's binaries | a mistake in a second patch would take the first one out of every dependent |
| **link as usual, then replace each failed origin: by the stage 1, a build with the last accepted patch, or the archive** | a failure behind another one is found a poll later |

The failed set is state, and is not derived from each release. Otherwise every update of the base would make the failed sources `building`, and
their dependents would be blocked again, level by level. A test fails 5 of 500 sources, which block over half, and ends with the other 495 built.

## A source that cannot be updated

Its recipe names its inputs, and an import may give those names another meaning.

| Option | Problem |
|---|---|
| keep its stanzas, and resolve a current root | a source is often removed because its build dependencies are |
| pin the archive's binaries of its inputs | a half-built source would lose the patches of its inputs for some hours |
| drop it | machines would lose its patch |
| **copy each changed input under a name with its digest** | the input and the source are built once more |

The copy needs the old patch, so each import stores one. A rebuild key has a digest for each source that supplies an input, so that a dependent
can ignore just the one that cannot be updated.

Two cases still stalled `follow`, and with it every security update. Both were found by reading and then reproduced.

| Case | Fix | Rejected |
|---|---|---|
| The longer names of the copies took a recipe to 68,368 bytes | the size estimate reserves 20 bytes for each input without a digest | grouping the inputs while they are copied: it is a second formatter of layers |
| The channel's copy of a source named a binary that its input had dropped | the copy loses that input. dpkg checks the root's dependencies and `Build-Depends`, so the build either does not need it or fails | dropping the source, which needs the publisher's consent; copying the old input, whose file the directory no longer has |
