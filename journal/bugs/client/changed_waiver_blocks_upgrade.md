# A changed waiver blocked every upgrade

Found by an independent model-run test of the client. With dependents from two releases, `upgrade` always exited 3.

**Cause.** Each release is one query, and each query protected the variant for the roots of the others.

**Fix.** A variant that the policy no longer permits may be replaced if the command covers all roots that use it. The
other waived outputs of the action are replaced with it.

**Cost.** Such an upgrade changes the bytes of a pinned package, and lists it as rebuilt.

**Test.** `upgrade_replaces_a_variant_without_a_waiver_in_all_releases` in crates/hearth/tests/client/variants.rs.
