# Reports on a large release

## The problem

Each `status`, `disputes` and `promote` made a mirror read the whole release, and the client's hedge made all three do so. A mirror ran two
such reads, and refused the others after 2 s. The client took no answer for "not served", and `promote` took it for "served".

## Changes

| Part | Before | Now |
|---|---|---|
| Equal requests to a mirror | one read each | one read for all that wait; a finished release's report outlasts unrelated entries |
| A mirror's yanked packages | the recipe of every package, serially | the yanked names, and the dependents of yanked packages |
| `disputes` without any dispute | the whole trie and graph | the derivations and their actions |
| A yanked name in the latest release | about 17 trie nodes | one row of the member index |
| A replica's budget for reports | one for each channel | another for reports on one package, whose graph of 40,000 used up the first |
| Concurrent searches of a new release | one listing each | one |
| No mirror's answer | "not served", or a pass | `status` says that it is not known, and `promote` exits 4 |

A mirror reuses a report for four times its duration, and for 10 s at most, so a deleted file can show that much later. `ReportCache`
did not fit: it sheds a request after 1.5 s, less than one report takes, and clients do not ask a mirror twice.

`status` still exits 0 without a mirror, because the log's part of its answer is complete, and operators need it during an outage.

## Measurements

All ran on a shared machine of 32 cores at a load of 120 to 280, once each, so the times are upper bounds. The changes were not measured separately.

tests/system/mirror/status_denies_served_release.py runs 100 `status` commands at once on 30,000 packages. None denied the release, where the
independent check had seen 62, and the three mirrors used 2 s of CPU together.

tests/system/log/reports_in_loop_delay_appends.py runs four commands in loops beside appends, in three phases of 15 s that alternate with
undisturbed ones. With `PACKAGE_COUNT=120000` it has three replicas, one mirror, 10,000 yanks and a build graph of 40,000. Its set-up takes six minutes,
so 240,000 packages were not run. The mirror stores no output, which makes its report read every recipe.

| | Before (load 153) | After (load 121) |
|---|---|---|
| Appends undisturbed: median, p99, maximum | 5, 28, 91 ms | 6, 32, 65 ms |
| Appends beside the commands | 11, 184, 420 ms | 11, 112, 217 ms |
| `status`: right, unknown, wrong; median | 0, 3, 3; 10.0 s | 2, 4, 0; 10.8 s |
| `status PACKAGE` | 0, 9, 0; 6.3 s | 0, 9, 0; 6.6 s |
| `disputes` | 0, 9, 0; 5.6 s | 5, 0, 0; 12.2 s |
| `promote` | 27, 0, 0; 1.4 s | 28, 1, 0; 1.3 s |

No answer is wrong now, but the targets are not met: the appends' p99 is 3.5 times the undisturbed one, not twice, and 14 of 49 answers are unknown.
The durations fit the client's timeouts of 5 s for the log and 10 s for a mirror. No profile was taken, and waiting for a core was not separated from waiting for the lock.

## What remains

- A replica reads a package's whole build graph for each report on it, although that of an accepted package never changes.
- A mirror's report still reads every derivation of the release, since no index lists unserved or disputed outputs. A release with a dispute also needs its graph.
- A mirror lists a release's members, reads one package's build graph, and walks one runtime closure, each under one lock of its own state.
- A mirror counts an output as unserved if only a peer that does not answer has it.
