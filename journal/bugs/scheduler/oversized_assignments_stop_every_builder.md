# Large assignments stop every builder

**Found** by an independent model-run test. With 35 local inputs of 60 kB, the response to a poll had 84 MB, and builders refused it forever.

**Cause.** A response was limited by closure nodes only.

**Fix.** It counts the bytes of recipes, and the planner issues no task that exceeds a response alone. See [message sizes](../../message-sizes.md), also for the cost.

**Test.** tests/system/scheduler/oversized_assignments_stop_every_builder.py, and in CI `large_recipes_of_local_inputs_give_no_response_that_a_builder_refuses`.
