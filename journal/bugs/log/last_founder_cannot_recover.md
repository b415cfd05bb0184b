# log/last_founder_cannot_recover

Found by an independent model-run test of the log. A founder with an empty disk addressed its peers by retired keys for
ever.

**Cause.** It took the genesis charter as current.

**Fix.** Replicas exchange the signed amendments: a waiting one fetches them, and a peer whose request fails offers
them. They supply keys and URLs, never voters.

**Cost:** one more unauthenticated route.

**Test:** `replicas_recover_after_every_key_and_url_was_replaced` in crates/hearth-log/tests/replica/recovery.rs.
