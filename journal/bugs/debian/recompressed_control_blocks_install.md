# A strongly compressed `.deb` could not get its revision

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** The control member exceeded its reserve.
- **Cause.** It was always recompressed at level 6.
- **Fix.** If that is too large, levels 6 and 9 are tried in the extreme mode.
- **Cost.** Level 9 can take 700 MB of memory.
- **Test.** The script.
