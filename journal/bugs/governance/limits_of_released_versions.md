# Limits of released logs (no fix exists)

**Found by** independent model-run tests of upgrades.

| Bug | Why it stays | Expected failure |
|---|---|---|
| A fixed `threshold` above the target's quorum gives `below_policy` | Nobody built that many, and the network cannot know every client's policy. Accepting would break the policy | `a_fixed_threshold_above_the_quorum_is_reached` |
| The default policy refuses a dispute that version 0 bound under a stricter target | Two of six dissent, which two liars can do too, and the policy asks for three. All have voted, and a binding is final. Taking the target's number would let curators weaken a client's policy. A changed recipe gets a new action | `the_default_policy_accepts_a_version_0_proof_of_a_stricter_target` |
| Releases of formats 1 and 2 have no trust domain | Their signed recipes give every channel the same action ids, and the draws have happened. Refusing them would withdraw acceptances | `a_version_2_release_adopts_no_binding_of_another_channel` |
