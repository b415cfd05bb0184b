# A release without a trust domain installed without notice

Found by an independent model-run test of the client. Its forgery risk holds only per draw, and no command said so.

**Cause.** No command looked at the format.

**Fix.** `install`, `upgrade`, `sync`, `audit` and the inspecting commands warn. The weaker bound itself cannot be
repaired: the action ids of those signed releases name no domain. Refusing them would break pins and lock files.

**Test.** `release_without_a_trust_domain_causes_a_warning` in crates/hearth/tests/client/inspect.rs.
