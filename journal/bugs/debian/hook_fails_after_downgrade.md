# The hook blocked apt after a downgrade of `hearth`

Found by the model that fixed a related bug. apt installed nothing.

**Cause.** apt's configuration ran `debian apt-hook` whenever the program existed.

**Fix.** It runs it only if `debian apt-hook --help` succeeds. Cost: one more process for each run of dpkg.

**Test.** tests/system/debian/hook_fails_after_downgrade.sh (required in CI).
