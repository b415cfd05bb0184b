# `publish NAME` broke a source that it kept

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** That was built with a new library and its old sibling, and failed.
- **Cause.** The publication updated only the pinned binaries of the named source.
- **Fix.** It is refused if a kept source has both an updated input and one whose version differs from that in the directory.
- **Cost.** It is refused even if the two are compatible. Name that source too.
- **Test.** The script (required in CI).
