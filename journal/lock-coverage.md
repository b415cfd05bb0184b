# What `verify` may call covered

**Problem.** `verify` read the fields that name an archive and ignored the rest. Independent checks made npm and uv install other code through seven of the rest, and a mirror hid a differing package by not listing it.

**Invariant.** An entry is covered only if each of its fields is known and each dependency on it selects it. Absence is the log's statement.

- An unknown field gives `not covered`, not a parse error, so a later npm or uv costs coverage and breaks no `--allow-uncovered` run. Imports ignore such fields as before.
- `npm ci` resolves each unsatisfied dependency again, and then compares only versions. An unsatisfied range cannot give the version of its own entry.
  A URL, a path, a tag or an alias can, so each must agree with its entry. The same holds for `package.json`, which npm prefers to the lock's root entry.
- Repeated JSON keys need no rule: both parsers keep the last. Conflict markers are refused, because npm drops their lines first.
- Comparing a wheel's name is not enough. A lock can omit every wheel but a genuine one for another platform, so an entry needs a `py3-none-any` wheel.
- A release's trie has no proofs of absence, and a complete listing costs the whole release. The existing confirmation takes 16 names, so no protocol changes.

**Cost.** One request to each replica for every 16 archives that the release lacks. With no majority reachable, such a lock exits 4, also with `--no-mirrors`.
An override that installs another package under a dependency's name makes that entry `not covered`.

**Tests.** client/verified_npm_lock_installs_witnessed_files and client/verified_uv_lock_installs_witnessed_files mutate real locks and run the real installers.
Before the fix, 33 of 160 mutated npm locks and 17 of 227 `uv.lock` files were verified and installed other code.

## The tree and the project's directories

A later check defeated the rule for dependencies through the places where `verify` and npm read a lock differently.

- **Paths.** A package's path must be a directory of another entry, followed by `node_modules/NAME`, and unique without regard to case. For such paths both find the same entry for a dependency.
- **Ranges.** The wrong guess was that no range needs evaluation. What npm resolves can replace an entry further up that has the new version and another source. So a range must be satisfied if the entries of its name have different sources.
  Requiring that everywhere was rejected: overrides and `--legacy-peer-deps` leave unsatisfied ranges in ordinary locks.
- **Overrides.** `$NAME` and the specifier in a key are checked like any value.
- **Directories.** Symlinks are resolved. An entry outside the project counts unless each glob of `workspaces` is plainly inside; refusing all would refuse the leftovers of `npm link`.
- **package.json.** An allow-list of its top-level fields would refuse each project with the settings of a linter. The fields that npm 11's resolver reads are checked, and an unknown table named `*Dependencies` or `packageExtensions` is `not covered`.
