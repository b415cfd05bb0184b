# A delegation by a rotated root key logged nothing

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** `operator delegate` reported success, and a rule that named the new root key counted 0 of 1.

**Cause.** The builder key was delegated already, so the submission counted as a duplicate, whoever had signed the
first.

**Fix.** It is refused, with the advice to use a new builder key. A second delegation of one key would have needed a new
version of the rules and of clients.

**Cost.** After a rotation, builders need new keys to count for the new root key.

**Test.** `a_new_root_key_cannot_repeat_the_delegation_of_an_earlier_one` in
`crates/hearth-log/tests/replica/state_machine.rs`.
