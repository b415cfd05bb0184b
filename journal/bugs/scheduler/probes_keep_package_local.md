# A package whose runs mostly agree became local, or stayed so

**Found by** a model-run review of the serial probes, and by the simulator. Neither was shown on real processes.

**Symptom.** A package whose runs agree 70% of the time became local far more often than once in 100,000 builds.

| Cause | Probability, computed | Fix |
|---|---|---|
| Four differing serial runs ended the action after a change of its recipe, after two agreeing base runs, and on rosters of under 18 operators | 8% once the serial level starts | Probes need an unchanged recipe, base runs that all differ, and 18 operators |
| The base level counted on a whole serial proof, but colluders' unassigned votes complete that with a few honest runs | 1e-3 | The base level counts only on the runs that those votes leave |

The review also suspected that a failed vote counts as a probe. It does not, and `a_failed_serial_run_is_no_probe` passed without a change.

**Cost.** A changed recipe that still differs takes a whole serial quorum. Beside such colluders, a first dispute takes up to 16 base runs.

**Open.** Colluders who vote only at the serial level are not seen in time. The base proof of about nine runs then leaves 4e-4.
An unchanged local recipe whose base runs all differ, and whose serial runs now agree 70% of the time, stays local for one more build in 8% of its builds.

**Tests.** `four_differing_serial_runs_do_not_keep_*` and `colluders_who_vote_unasked_do_not_shorten_the_base_level`.
