# Backports, stages and updates in the Debian importer

The figures are for Debian 13 with `import --all`, one run each.

## Backports

The importer took the highest version of any suite, so adding trixie-backports replaced debhelper in every root.

| Option | Problem |
|---|---|
| one version for each name, by apt's priority | a backported source cannot get the backported library that it needs |
| all versions in one search | a dependency with a backport is no longer forced, so the order of choices, and some roots, change |
| **search the default versions, then with backports, then with experimental** | up to three searches for a root without a solution |

Adding trixie-backports now rewrites none of 48,280 files.

## The resolver

It never revised a choice, and rejected magit-annex. Plain backtracking retries every later choice, which is exponential in unrelated ones.
The search now records the choices behind a conflict and returns to the latest. It makes the same first choices as before, which a SAT library
would not: Debian's order of alternatives decides what is built. A test compares it with an exhaustive search.

## Stage 1

A patch reached no root through the base or a cycle, since both were pinned.

| Option | Problem |
|---|---|
| put the patched binaries into the base layer | each change of a patch composes 480 MB again, and stage 1 needs a second template |
| a stage 1 for every member of the cycle | the largest cycle has thousands of sources |
| **a stage 1 for each patched source, installed as a layer above the base** | a patch does not pass through an unpatched member of its own cycle |

Stage 1 has a root package of its own name. The apt method selects packages by that name, so released clients do not offer a stage 1 either.
The cost is a second copy of the base on the builders of a stage 1.

## Recipes above 64,000 bytes

| Change | Sources that it admits |
|---|---|
| inputs move to the runtime dependencies of small imports, only if they do not fit | 8, among them libreoffice |
| the patch functions are a source of patched recipes, not 9 kB of every script | gcc-13-cross-mipsen |
| the names of the source files share their prefix | node-lodash, with 292 files |

Two sources have more than 379 binaries. A record lists every output in one log entry, so they need another format.

## Keeping recipes

A recipe names its inputs, and the name is part of the action id. To keep a dependent of a rebuilt library unchanged while the library is updated, the
release would need both builds under one name. Renaming the old one changes both actions. So under `--rebuild changed` and `direct`, roots take the
archive's binaries, as on Debian's own builders, under names with a digest. Only patched sources are inputs of others.

From trixie to trixie-security, `changed` rewrites 153 of 37,476 recipes: 115 with a new version, and 38 that embed one of those. `transitive` rebuilds all.
The release then has 31,293 pinned binaries instead of 10,805.

A kept root broke when a patched input was rebuilt in a newer root, whose libraries its `.deb` then required. Adding the patch's digest to the
dependent's key would miss `--refresh` and chains of patches, so the key has the digest of the input's whole recipe.

A recipe that was never published is lost once the mirror drops one of its binaries. A list of unpublished sources would miss a manual import, and
reading the release before each import downloads every recipe. So `follow` reads it only after a collection has failed to load.

## File times

Every file of a root was dated 1980, and Sphinx copies files with their times into a `.deb`.

| Option | Problem |
|---|---|
| correct the times while `dpkg-deb` packs | misses archives that the build makes itself |
| keep every time of a layer | those of generated files depend on the order of parallel jobs |
| keep only the times that dpkg sets | a generated cache would be older than its source, so `make`, Emacs and ASDF would take it as stale |
| **keep those, and date the rest 1 s after the latest** | the bytecode of a generated Python source is stale, and is compiled again in memory |

The first attempt passed a test with the `isolated` profile and changed nothing for Sphinx: a sealed build took every input time but 1980 for the host's.
It now shows a whole second of a file, directory or link, but none after its epoch, since Meson refuses a file from the future.

An archive has no times, so a cache entry records them beside its tree. A first version kept only their digest, and composed a layer again after any
outside `touch`. It now restores them, as it always did for 1980.
