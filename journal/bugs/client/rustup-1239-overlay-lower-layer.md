# `gc` and the repair failed in a container

**Found by.** An independent model-run test of the client.

**Symptom.** Both exited 1 with EXDEV for packages from an earlier image layer.

**Cause.** Directories were renamed before their deletion, which overlayfs refuses in a lower layer.

**Fix.** Such a directory durably gets mode 1700 and is deleted in place. A tree or generation with that mode counts as
absent, so an interruption leaves no partial one in use.
A local build is hashed before use, so `gc` always deletes it in place.

**Cost.** Older versions do not know the mode; their `fsck` finds a partial tree.

**Test.** Its script, which CI requires. Also `upgrade_restores_the_headers_of_an_interrupted_removal` in
crates/hearth/tests/client/environment.rs.
