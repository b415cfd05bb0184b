# A local build replaced a pinned accepted output

**Found by.** An independent model-run test of the client.

**Symptom.** `install tool:doc --build-locally` replaced a pinned `tool` that the local run did not reproduce.

**Cause.** Only roots outside the query were protected, and the query has every installed output of the package.

**Fix.** The accepted outputs in the closure of a pinned root are retained too.

**Cost.** That install fails until a run reproduces the accepted output, or the package is unpinned.

**Test.** tests/system/client/install_replaces_pinned_accepted_output.sh.
CI requires tests/system/client/diverging_sibling_reaches_pin_or_project.sh.
