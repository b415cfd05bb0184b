# The advice names an input that reproduces

Found by an independent model-run check of the dashboard in a browser.
It told the maintainer to make `mid` reproduce, although only a runtime dependency of `mid` did not.

**Cause.** It listed the direct inputs whose install needs a local build.

**Fix.** It follows their runtime dependencies to the local outputs, with the traversal of the package page.

**Test.** `advice_names_the_irreproducible_package_behind_a_reproducible_one` in crates/hearth/tests/client/dashboard_accuracy.rs.
