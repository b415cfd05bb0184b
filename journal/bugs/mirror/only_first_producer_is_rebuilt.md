# Only an output's first producer was rebuilt

**Found** by an independent model-run test of the mirrors. A lost output stayed `lost`, because its first action needed an irreproducible tool. A later action gave the same bytes without it.

**Cause.** The state kept one producer of each blob.

**Fix.** The state also keeps the latest 16 other actions that bound it. The planner tries the next when the earlier ones fail, need the output itself, or wait 30 s for an input that nothing rebuilds. Running all at once was rejected, since each would restore its own old inputs.

**Cost.** One row for each blob that several actions produce.

**Test.** `a_lost_output_is_rebuilt_by_a_later_producer_if_the_first_lacks_an_input`, and tests/system/mirror/only_first_producer_is_rebuilt.py.
