# A superseded hung build kept its resources on an old builder

**Found by** an independent model-run test of the sandbox and upgrades.

**Symptom.** On builders of 4ae497b, the corrected version waited until the time limit of the hung one.

**Cause.** A superseded run now stays until another needs its slot or resources, and those builders report a wait for resources as fetching.

**Fix and cost.** A run that is overdue before its build starts preempts a superseded, overdue holder of a common resource. A download below 4 Mbit/s can so restart a superseded long build. Needed builds are not preempted on that guess, so on such builders they keep their resources as they did at 4ae497b.

**Tests.** `a_superseded_hung_build_yields_its_resources_on_a_builder_that_reports_no_wait`
