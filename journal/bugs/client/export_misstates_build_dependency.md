# `export` misstated a build input of an operator's build

Found by an independent model-run test of the client.

**Symptom.** After another package made the profile build `lib` locally, `export` of the operator-built `tool` called its
build input `lib` `built_locally`, and omitted it from `waivedPackages`.

**Cause.** `cancel_unused_waivers` covered the whole build graph.

**Fix.** It starts at the roots, follows runtime dependencies, and follows build dependencies only from local builds.
`audit` uses the same function. A graph has one status per output, so an input of both a local build and an operator's
build in one graph is still `built_locally`.

**Tests.** `export_keeps_the_waived_build_input_of_an_operator_build`, tests/system/client/export_misstates_build_dependency.sh.
