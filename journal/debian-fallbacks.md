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

## Results that arrive late

The fallbacks depended on when `follow` polled, and it saw only failures. The options were compared by argument, and only those in bold were built.

| Question | Option | Problem |
|---|---|---|
| Was the replaced patch accepted? | poll the results before each import | the latest release may lack the last import, so the result may be that of another patch |
| | remember which release has the directory | a restart or a manual `publish` loses that |
| | **compare the accepted package's version** | it downloads the release's recipes |
| Which packages do not reproduce? | a mirror's ranking of disputes | it is unsigned, and truncated |
| | the log's status of each package | one query for each, and it names no output |
| | **verified graphs of the linked packages, 256 at a time** | without a mirror the last result stays in force |
| Who gets the fallback for one? | every dependent, as for a failure | a dependent that links it dynamically reproduces, and would lose its patch |
| | **the dependents that do not reproduce, until the input does** | it takes a further poll, and a dependent with a cause of its own gets the fallback too |
| What does a yank do? | count the package as failed | its stage 1 and its previous build have other names, and would supply the same patch |
| | **exclude every build with that patch** | the yank of a single file excludes nothing |

`follow_converges_to_clean_import.sh` applies a seeded sequence of updates, patches, failures and restarts, and compares apt's result with that of one clean import.
