# Run-time replacements

A fix to a core library reached most users only after the whole rebuild. A replacement needs the library's build and one check.

## Promotion

A client that predates replacements must not get `pending` on `stable` for the length of a rebuild.

| Option | Result |
|---|---|
| `promote` counts replaced packages as installable | Rejected: it does exactly that to old clients. It remains as `--allow-regressions`. |
| `promote` waits for the rebuild, with an option to go early | Rejected: by default `stable` gets no fix sooner. |
| **The target keeps its packages, and names the source's check** | Chosen. The c4c34014 client installs, upgrades and syncs as before. It needs no second quorum. |

## Where a release names its bases

| Option | Result |
|---|---|
| In the check's recipe, with its channel | Rejected. A release that accepts every package would need a query for an absent check in each install, and the log must confirm an absence. Each channel needs its own check. |
| A release field | Rejected: every node must upgrade. |
| **The last line of the signed message** | Chosen. Every bundle has it, so a release without one costs nothing. The check then states only which contents it compared, and holds on any channel of the domain. |

The check's version is a digest of the new libraries and their declarations, without the bases. With a sequence number two channels would collide, and with the
bases an unrelated release would withdraw the fix for a quorum whenever a base accepted another tested package.

## When a fix ends

Each path had its own guard, and reviews found four that lost a fix or revived a withdrawn one. Three rules replace those guards.

| Rule | Rejected |
|---|---|
| One function checks the successor of a release for `publish`, `review` and both forms of `promote`: no replaced version is installable again | `--allow-removals` as an override: scripts pass it on every call. Refusing a stale base instead of dropping it: the only way on would be a yank, which also withdraws the other libraries |
| The client checks the resulting closure against the installed one, whichever branch produced it | A condition in each branch of the plan: that is how the faults arose |
| A check's version lists its libraries, and a yank covers every superset | Comparing with the previous check when publishing: it forgets after one release, and misses a late yank. Covering any check that shares a library: the yank of a second fix would withdraw the first |

## After the yank of a later fix

A promoted second fix overwrote the name of the first check. After its yank, `upgrade` and first installs exited 0 with the unfixed library.

| Option | Result |
|---|---|
| `yank` publishes the first check again | Rejected: a yank on `staging` holds on every channel that names the check, whose keys the maintainer may lack. It is two appends, and `--undo` needs a third |
| The client reads earlier releases until one names another check | Rejected: every release of the target keeps the trailer, so the number of queries has no bound |
| **A line `fallbacks=` before the trailer lists the earlier checks** | Chosen. It costs a query only after a yank. Clients of 0.2.0 read only the last line, so they behave as before |

A lock or a pin records the index of its check. Without that, `yank --undo` of the newer check would change a locked closure.
A test with liblzma found that a package which was already rebuilt for the first fix kept the withdrawn library: the fallback changed nothing in its base, and an upgrade may
not take an older one. Such a base now supplies its closure unchanged.
Only the yank of a check selects a fallback. If a refusal by the policy did too, an installed fix could move to an older one without any yank.
The yank of a library's version refuses the closures that have it, as for any package, and no longer ends the fixes of the check's other libraries.

The log's comparison counts a replaced package as pending in both releases, so `promote` to a rebuilding target saw no regression when the source's check was
yanked, failed or pending. It now compares the replacements too. It also added the target as a base each time, so the eighth unrelated promotion dropped the only useful one.

A promotion check stops the promotion of a replacement unless it waits for a dependency. Requiring all of them would wait for the whole rebuild.

## What a comparison cannot see

- The sandbox merges a package's outputs, so the check misses a file that moves to another output. The client therefore requires equal `outputs`.
- A dependent may use a package that only the old library brought. The client refuses a library that drops one.
- Two swapped fields of `z_stream` pass every comparison of symbols. The earlier build of a dependent, as a test, fails on them.
- `/pkg` is read-only in a build, so tested programs run from `/src`. Giving them their own paths needs a new sandbox profile.

`review` at first exited 0 for a check that had failed in the previous release too, as for any package. The test with upstream zlib showed that.

## Measurements

docs/performance.md has the figures, from a planner that gives the check no priority. Over five simulated seeds, the mean scored p99 was 54.4 s without a
replacement and 51.6 s with one; the seeds differ by more than that. A second fix at level 6 took 2.3 times its builds, against a target of twice the idle time.
No real run had an idle machine, so that target and the rebuild's 2% are not measured on real processes.
