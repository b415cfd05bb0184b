# audit passed a yanked package

Found by an independent model-run test of the client. With `--no-mirrors` and an old copy of a mirror, `audit` exited 0
and said that it had checked against the log.

**Cause.** It took an answer as of the source's time as the log's confirmation of the yanks.

**Fix.** It asks the log to confirm each such graph, and exits 4 if the source lacks a yank, a roster or a charter.

**Test.** `audit_is_unconfirmed_if_its_only_source_lacks_a_yank` in crates/hearth/tests/client/inspect.rs.
