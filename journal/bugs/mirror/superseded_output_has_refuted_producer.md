# Eviction lost an output whose recorded producer was refuted

**Found** by an independent model-run test of the mirrors. Packages of a release that was superseded while it was building installed once, and never again after their eviction.

**Cause.** Their only recorded producer had a refuted speculative input, which was evicted too and which nothing rebuilds.

**Fix.** [The last copy stays](eviction_loses_sealed_output.md). If that is lost, [the other producers are tried](only_first_producer_is_rebuilt.md).

**Cost.** Such a rebuild starts 30 s later.

**Test.** `a_lost_output_is_rebuilt_by_a_later_producer_if_the_first_lacks_an_input`, and tests/system/mirror/superseded_output_has_refuted_producer.py.
