# `find` saw no files above an alias that an installed program started

**Found by.** An independent model-run test of the client and the sandbox.

**Symptom.** Below another installed program or `hearth shell`, a script that was started under another name found nothing with `find "$(dirname "$0")/../lib"`.

**Cause.** `/pkg` had the packages already, so the launcher entered no namespace and skipped [the mounts around the alias](alias_hides_files_from_find.md).

**Fix.** It enters a namespace for those mounts alone, unless it has inherited them. With a real `/pkg` it still enters none, because a user namespace would disable programs such as `sudo`.

**Cost.** One namespace for each such start.

**Test.** `alias_sees_its_files_in_the_view_of_another_program`, and the script.
