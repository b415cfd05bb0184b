# Deleted lists skipped the second update, so apt installed a patch without the security update

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** The hook compared only names and checksums with those of its last run.
- **Fix.** It also compares each list's inode and birth time.
- **Cost.** A second update whenever apt replaces a list.
- **Test.** The script.
