# The upgrade steps omitted four routes and three headers

Found by an independent model-run test of the operator's tools.

**Symptom.** Behind a proxy that passed only the listed new routes, a lost output never showed as `lost`.

**Cause.** Later fixes added routes without extending the list in CHANGELOG.md.

**Fix.** The list has every route and header whose name is in the source but not in that of 4ae497b.

**Test.** The script `upgrade/upgrade_steps_omit_proxy_routes`, which builds its proxy from that list.
