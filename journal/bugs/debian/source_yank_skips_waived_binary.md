# The yank of a source missed its disputed binaries

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** `yank` succeeded, and machines with a waiver still installed them.
- **Cause.** An unpatched source is yanked file by file, and the publisher's policy accepts no file of a disputed or pending binary.
- **Fix.** `yank` fails, names them, and points to the recipe's version. Yanking the known variants would miss one that an operator builds
  later.
- **Cost.** The recipe's version also covers later rebuilds. Accepted binaries can still be yanked by name.
- **Test.** The script (required in CI).
