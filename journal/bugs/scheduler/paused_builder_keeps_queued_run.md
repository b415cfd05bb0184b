# A lost run stayed queued at a paused builder

**Found by.** An independent model-run check of the scheduler.

**Symptom.** After a builder's restart, its run of a long build went to a paused operator and stayed there, while the restarted builder was idle.

**Cause.** A paused machine was always priced as free in 30 s, which is cheaper than an operator with one failure once builds take a minute.

**Fix.** See [paused_builder_blocks_admission](paused_builder_blocks_admission.md).

**Tests.** The script, and `a_lost_run_returns_to_its_operator_instead_of_a_paused_one`.
