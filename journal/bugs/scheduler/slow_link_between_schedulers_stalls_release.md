# A slow link between schedulers stalled a release

**Found by.** An independent model-run check of rollouts under load.

**Symptom.** At 2 Mbit/s, about 30 sessions ended in a row, and none of 60 packages was built.

**Cause.** The planner ended a session after 2 s without a request, and the dispatcher a request after 6 s, although the batch was still arriving. Each new session got the same batch. The size of a batch also omitted its recipes, so it could exceed what the dispatcher reads.

**Fix.** The dispatcher sends an empty batch of reports every 0.5 s, and only silence ends a request. A request with a large body gets time for it. Recipes count toward a batch's size.
No message changes, and the cost is two requests a second for each idle dispatcher. [A later fix](orders_without_backpressure.md) bounds the unsent orders.

**Tests.** The script, and `tasks_with_large_recipes_are_split_at_the_size_limit`.
