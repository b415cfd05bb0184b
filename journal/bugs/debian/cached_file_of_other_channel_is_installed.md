# apt installed another channel's cached file

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** A yanked file of staging passed as the build of stable with the same revision and size.
- **Cause.** The hook identified a rewritten file by its name.
- **Fix.** The padding of a rewritten file ends with the built file's SHA-256. The hook refuses a file with another digest, and deletes it
  from apt's cache. A file without a digest or a revision is refused if another channel's history has a build that it may be.
- **Cost.** That apt command fails once.
- **Test.** The script (required in CI).
