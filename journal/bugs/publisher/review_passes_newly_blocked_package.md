# `review` passed a package that a change made unbuildable

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** It exited 0 for a new dependency on a failed package.
- **Cause.** A skipped package was never compared with the channel.
- **Fix.** If all failures are old, a skipped package fails newly unless a failure stops it in the channel too.
- **Test.** The script (required in CI).
