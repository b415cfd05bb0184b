# A dropped patch hid a security update after the loss of `HOME/apt`

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Only the history recorded that an installed version was a patch, and of which source version.
- **Fix.** For an installed version that is above the archive's and in none of its lists, the method searches the releases once, and
  stores the progress. Treating each such version as a patch was rejected: it would replace an administrator's own builds.
- **Cost.** One more `apt-cache policy` in each update, and up to 5 s while a search is unfinished.
- **Test.** The script (required in CI).
