# Observations of mirrors that did not repeat

| Run | Result |
|---|---|
| `uniform --irreducible --embed-all --scale 0.04`, with three mirrors at nice 6 on one core beside a busy loop | Stopped after 15 minutes, before its checker. One sample, of one every 5 s, had no run in progress. A mirror used at most 198 MB. |
| `deep --scale 0.04`, with the replicas on that core too, and the mirrors paused for a third of the time | It finished without a violation. |
| tests/system/mirror/installs_after_power_losses.py, two seeds | 0 of 372 installs failed. |
| Four soak runs with 137 power losses, restored disks and changes of mirrors | 0 of 628 installs failed. The slowest took 8 s. |

The first two are far smaller than the runs in which these were seen.

- **One of 172 installs timed out** after power losses and changes of mirrors. It did not repeat in 1,000.
- **An accepted package was not installable for 200 s.** It did not repeat, and [the one mechanism that fits](../../progress-of-roles.md) has been removed.
- **A mirror used 7.1 GB.** It did not repeat. The suspected cause, requests in progress, is bounded by [the overload limits](../../../docs/blobs.md#running-a-mirror).
- **An action was open for 20 s without a run**, with 25,000 variants queued. It did not repeat. An action has no run by design while no mirror has confirmed its inputs.

After one of the four soak runs, [`fsck` failed for two healthy mirrors](fsck_reports_requested_output.md).
