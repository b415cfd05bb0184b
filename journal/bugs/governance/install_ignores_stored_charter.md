# An install ignores the stored charter

Found by an independent model-run test of governance.
A client that had stored two replacements through `status` installed a package from the retired replicas' log, and then refused the real log.

**Cause.** The verifier got the charter of the state file, and never that of `amendments`.

**Fix.** A query takes its mirrors and replicas from the later of the two. If their replicas differ, the evidence must include
the later one. Requiring that of every amendment would fail an install from any mirror or static copy that lags behind a command.

**Cost.** Each query checks the stored amendments' signatures. A source that lags behind a stored change of replicas is refused.

**Test.** The script.
