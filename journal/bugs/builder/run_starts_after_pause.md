# A run started after `builder pause` had returned

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** With a stalled link, `pause` reported no active run, and one started afterwards.

**Cause.** The builder started every assignment, also one that the scheduler had granted before it learned of the pause.

**Fix.** A paused builder reports such a lease as cancelled, which every release's scheduler reassigns after about 2.5 s. Ignoring it would not do, because a dispatcher repeats an assignment until a poll lists it. `a_drain_waits_for_a_late_assignment_and_its_record` asserted the old behavior, and now drains a run that preceded the pause.

**Tests.** The script, and `a_paused_builder_returns_a_late_assignment`.
