# A root-only sources.list hid an update behind a raised version

Found by the model that fixed a related bug. The machine kept the vulnerable file.

**Cause.** The worker ran `apt-cache` as `_apt`.

**Fix.** It asks the method's first process, which runs only `apt-cache policy` and `apt-cache show` for it.

**Test.** tests/system/debian/root_only_sources_hide_security_update.sh (required in CI).
