# A script started under another name lost its files

**Found by.** An independent model-run test of the client.

**Symptom.** `dirname "$0"` named a directory with nothing but the alias.

**Cause.** The alias was a single symlink.

**Fix.** The directories above the alias link to every other entry of those above the program, up to `/pkg`. They stay
outside the generation, because programs record their own path.

**Cost.** One `symlink` call for each such entry at each start under another name. `gc` keeps the links.

**Test.** The script, which CI requires.
