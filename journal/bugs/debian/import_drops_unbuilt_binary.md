# An import dropped binaries that Debian had not built yet

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** A new machine got the archive's old, unpatched file.
- **Cause.** One binary of the new version was enough.
- **Fix.** The source is unresolved if it lists a binary that has only an earlier version, and none of the same kind (`all` or amd64) is
  built. Refusing every outdated binary would block a source for good after it stops building one.
- **Cost.** Such an import fails until Debian has built the source.
- **Test.** The script (required in CI).
