# The prefix of an earlier version stayed incomplete

**Found by.** A model-run reading of the code. The script then reproduced it.

**Symptom.** If 4ae497b wrote `prefix` after a repair, `upgrade` did not restore the headers of a package without
programs.

**Cause.** A prefix without a list of omitted trees counted as complete, unless a launcher was missing too.

**Fix.** Every prefix has that list, and one without it is replaced. The replacement is written first, so the old one
stays on a full or read-only disk.

**Cost.** Each older prefix is written once more.

**Test.** The script, and `incomplete_prefix_of_an_earlier_version_is_replaced` in
crates/hearth/tests/client/environment.rs.
