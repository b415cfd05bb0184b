# The test of lost disputed outputs expected a mixed closure

The earlier script installed, under waivers, a program with a local run-time dependency. That closure
[mixes two builds of the dependency](../client/waiver_mixes_variants.md) and is now refused, so the script failed even without
its fault. tests/system/mirror/disputed_output_lost.sh has the same faults and times. The dependency is a build dependency, and
both packages must install under their waivers. It passes.
