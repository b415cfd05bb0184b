# No install works while the first name server is down

Found by an independent model-run test after Nix's report 13466. Each lookup took 5 s, and every connection timed out.

**Cause.** The connect timeout of 5 s included the lookup, whose result was then discarded.

**Fix.** [The lookup outlives the request](../log/etcd-10575-replica-name-unresolvable.md), and the retry uses its result.

**Cost.** None. Each command still waits for its first lookup.

**Test.** `a_slow_lookup_is_shared_and_serves_later_requests` in crates/hearth-io/src/resolver.rs, and the script.
