# An upgrade during a large rollout blamed the log

Found by an independent model-run check of the client. With 1,500 pending actions, `upgrade` exited 4, and said of 7 of 30 packages
that the log had not confirmed the evidence.

**Cause.** A request names 1,024 actions, and the client took the first ones, which left some requested packages without any.

**Fix.** One confirmed refusal in a package's graph decides that package, so the request starts with one for each. Sending all actions
in pages would cost every replica 40 requests for each upgrade of a 40,000-action rollout. More than 1,024 requested packages with
distinct causes still leave some "not known".

**Test.** `every_root_is_decided_although_one_request_cannot_name_all_actions` in crates/hearth-evidence/tests/evidence/confirmation.rs.
