# A launcher dropped the name of a symlink

**Found by.** An independent model-run test of the client.

**Symptom.** A symlink `rbash` to the launcher of `bash` started an unrestricted shell.

**Cause.** `argv[0]` came from the launcher's canonical path.

**Fix.** The program is started through a symlink of that name in the profile's `aliases` directory. Passing the user's
symlink was rejected, because programs that resolve `argv[0]` to find their files would reach the launcher. A made-up
path below `/pkg` cannot be executed again and does not reach a script's `$0`, so it serves only if the home is not
writable.

**Cost.** One symlink for each name, which `gc` keeps.

**Test.** `launcher_passes_on_its_name_and_the_ignored_signals` in crates/hearth/tests/client/environment.rs. Also its
script, which CI requires.
