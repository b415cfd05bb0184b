# An unresolvable name fills the blocking pool

Found by an independent model-run test after etcd's report 10575. Lookups of one absent site took all 512 blocking threads of the
leader.

**Cause.** Each connection attempt ran `getaddrinfo` on tokio's blocking pool, and a timeout did not cancel it.

**Fix.** One lookup for each name at a time, on its own thread. Requests join it, and after 100 ms use the previous addresses. A
failed lookup discards those.

**Cost.** With a slow name server, a changed address is noticed one lookup later.

**Test.** `a_slow_lookup_is_shared_and_serves_later_requests` in crates/hearth-io/src/resolver.rs, and the script.
