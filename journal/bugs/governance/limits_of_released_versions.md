# Limits of released clients and logs (no fix exists)

**Found by** independent model-run tests of upgrades.

| Bug | Why it stays | Expected failure |
|---|---|---|
| A client of 4ae497b says `below_policy` for a dispute that repeated runs prove on five or more operators | It counts only first successes there. Once those are in the log, no bundle can show it a proof. Without the binding, no client could install the package | tests/system/upgrade/old_client_ignores_repeated_runs.py |
| `status`, `disputes` and `audit` of f65d1ca fail after a release of format 3 | They decode the latest signed release, and that client has no decoder for it. Answering with an older release would be a wrong answer, and would hide that one exists | tests/system/upgrade/version_2_client_cannot_inspect_log.py |
| A domain amendment stops clients of f65d1ca | Later amendments chain to it, so a bundle without it would hide replaced keys (`upgrade/domain_amendment_breaks_old_clients.md`) | tests/system/upgrade/domain_amendment_breaks_old_clients.py |
| A fixed `threshold` above the target's quorum gives `below_policy` | Nobody built that many, and the network cannot know every client's policy. Accepting would break the policy | `a_fixed_threshold_above_the_quorum_is_reached` |
| The default policy refuses a dispute that version 0 bound under a stricter target | Two of six dissent, which two liars can do too, and the policy asks for three. All have voted, and a binding is final. Taking the target's number would let curators weaken a client's policy. A changed recipe gets a new action | `the_default_policy_accepts_a_version_0_proof_of_a_stricter_target` |
| Releases of formats 1 and 2 have no trust domain | Their signed recipes give every channel the same action ids, and the draws have happened. Refusing them would withdraw acceptances | `a_version_2_release_adopts_no_binding_of_another_channel` |
