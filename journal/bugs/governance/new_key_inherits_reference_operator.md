# A new publisher key signed a replaced key's reference operator

- **Found by** reading, and then shown on a devnet.
- **Symptom.** After a rotation, `publish` kept the operator that the old, possibly stolen, key had named.
- **Cause.** The default came from the previous release, whoever had signed it.
- **Fix.** It comes only from a release of a current key. Otherwise `publish` and `promote` warn.
- **Cost.** Pass `--reference-operator` once after any rotation.
- **Test.** `release_inherits_the_reference_operator_only_from_a_current_key`.
