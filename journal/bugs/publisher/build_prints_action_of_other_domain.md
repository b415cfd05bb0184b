# `build --json` prints the action id of another trust domain (open)

Found by a model-run review of trust domains. On a channel outside the first domain, `build` and `status` print different action ids for one recipe. The outputs are not affected.

**Cause.** A local build needs no network, so it loads each recipe in domain 0. The domain is part of the action id.

**Not fixed.** The channel's domain is known only from the log, and the id is also the key of the local cache, which would then differ between online and offline builds.

**Test.** tests/system/publisher/build_prints_action_of_other_domain.sh, which fails.
