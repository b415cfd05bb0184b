# A link into `/pkg/.search` passed the check of needs

Found by an independent model-run test of the sandbox. The installed link dangled.

**Cause.** That directory is no input, so the check ignored it.

**Fix.** Version 3 fails any link into it, and any path in a script or program that leads through it to a file. The message names the path to use.

**Cost.** Such recipes fail.

**Tests.** `output_that_needs_a_search_link_fails`, and the script `sandbox/search_link_need_missed` in tests/system.
