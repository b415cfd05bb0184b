# The hook did not check cached files of other architectures

- **Found by** reading, and then shown with apt.
- **Symptom.** apt installed a cached i386 file that has the shared files of a yanked build.
- **Cause.** The hook parsed only the file names of amd64 and `all`.
- **Fix.** It checks every architecture. A converted file ends with the SHA-256 of its amd64 build, which distinguishes it
  from the archive's.
- **Cost.** None known.
- **Test.** The script (required in CI).
