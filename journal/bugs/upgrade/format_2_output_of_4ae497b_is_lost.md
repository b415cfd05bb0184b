# Root layers of format 2 that 4ae497b built did not rebuild

Suspected from sandbox-versions.md, and then shown with the released binaries. 4ae497b abandons a release of format 2, but still builds the actions that were scheduled before the upgrade.

**Cause.** One action id has two honest results, and the executor gave only that of f65d1ca.

**Fix.** If such an action does not give its bound outputs, a builder, a local build and `hearth challenge` run it again under the rules of 4ae497b, and use that result if it matches. A builder asks the log for the bindings. Alternating between the rules was rejected, because open actions would become disputed.

**Cost.** A second build after a mismatch. Each run of such an action needs one answer of the log, and the inputs of all its layers. A local copy with no bound sibling follows f65d1ca unless that fails.

**Tests.** `alternative_of_format_2_has_the_root_layers_of_4ae497b`, and the script `upgrade/format_2_output_of_4ae497b_is_lost`.
