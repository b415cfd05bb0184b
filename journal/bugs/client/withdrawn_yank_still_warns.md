# `install` and `list` warned of a withdrawn yank

Found by an independent model-run test of the client. The warning lasted until the next `upgrade`.

**Cause.** A bundle has the advisories of its own packages, and the warning covers the whole profile.

**Fix.** Before an install warns of a yank, it fetches the advisories of that channel. `list` is offline, and shows what
the last query saw.

**Cost.** One more query for each channel with an installed yank.

**Test.** `install_of_another_package_learns_of_a_withdrawn_yank` in crates/hearth/tests/client/yanks.rs.
