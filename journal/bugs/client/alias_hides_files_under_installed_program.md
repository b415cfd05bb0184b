# `find` saw no files above an alias that an installed program started

**Found by.** An independent model-run test of the client and the sandbox.

**Symptom.** Below another installed program or `hearth shell`, a script that was started under another name found nothing with `find "$(dirname "$0")/../lib"`.

**Cause.** `/pkg` had the packages already, so the launcher entered no namespace and skipped [the mounts around the alias](alias_hides_files_from_find.md).

**Fix.** At first, a namespace for those mounts alone. The mirror of hard links that replaced them needs none.

**Test.** `alias_sees_its_files_in_the_view_of_another_program`, and the script.
