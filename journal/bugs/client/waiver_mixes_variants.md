# A waiver mixed two builds of a library

Found by an independent model-run test of the client. With honest operators and a waiver for both, a program was
installed with another build of its library than the one that it embeds.

**Cause.** The resolver assumed that one operator's variants fit together. A builder builds a dependent against a
private copy of a local input, and not against the run that it signed.

**Fix.** No waiver applies to a package that needs another local output at run time. It is built locally, and so are its
local inputs. That costs consent and build time. Naming the input variants in records would have changed a signed
format.

**Test.** `no_waiver_applies_to_a_package_that_embeds_a_local_runtime_input` in
crates/hearth/tests/client/local_builds.rs.
