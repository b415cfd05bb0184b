# A patch's test suite as a gate

`promote` looks only at the packages named `*_promotion_check`. So the gate holds exactly if each patched build in a release has the check of its own patch beside it.
These cases broke that. The first of each row was reproduced, and the others were found by reading.

| Case | Correction |
|---|---|
| a named publication reached the source through a recipe of the maintainer's or a stage 1, or named only the check | the selection grows by every package of a file that has a check, until it is stable |
| `follow` kept the channel's package of an unavailable source, without its check; a removed patch left its check behind | a check is kept exactly while a build of its source and version is |
| `SOURCE_previous`, or a frozen build, carried a patch into dependents after its check was replaced | each has a check of its own |
| a `.buildinfo` counted as running the suite although it had `nocheck` | its variables decide |

A check with the patch's digest in its name would never be replaced, and so need no rule for publications. It was rejected by argument: something would still have to remove it,
and released channels have the plain name.
