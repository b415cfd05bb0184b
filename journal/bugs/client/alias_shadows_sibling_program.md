# An alias hid a program of the same package

**Found by.** An independent model-run test of the client.

**Symptom.** A wrapper that was linked as `tool` executed itself instead of `$(dirname "$0")/tool`.

**Cause.** The alias took the path of the link to that sibling.

**Fix.** No alias is made if the sibling of that name has other content. The program starts from its own path, with the
name in `argv[0]`.

**Cost.** In that case a script's `$0` has its own name, because one path cannot name both files.

**Test.** The script and client/alias_keeps_name_of_equal_sibling, which CI requires.
