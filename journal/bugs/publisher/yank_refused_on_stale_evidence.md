# `yank` called a correct version invalid while the mirrors lagged

Found by an independent model-run test of recorded client histories. It exited 2, which tells a script not to retry.

**Cause.** It compared the version with an unconfirmed release.

**Fix.** A mismatch on unconfirmed evidence exits 4. The yank still needs a mirror that has the release.

**Test.** tests/system/publisher/yank_refused_on_stale_evidence.py (required in CI).
