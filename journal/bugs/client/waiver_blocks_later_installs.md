# A waiver blocked later installs

Found by an independent model-run test of the client. With a waiver for a library, a local and an accepted dependent
could not be installed one after the other, in either order.

**Cause.** Each closure decided alone whether the waiver applies, but a profile holds one variant.

**Fix.** A local build that other packages of the profile use cancels the waiver. A local build replaces a waived
variant, unless a waived or local package outside the new closure needs that variant. That refusal still comes after the
builds.

**Test.** `local_and_accepted_dependents_of_a_waived_package_install_in_either_order` in
crates/hearth/tests/client/local_builds.rs.
