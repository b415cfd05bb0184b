# An accepted sibling blocked a local build

Found by an independent model-run test of the client. On another file system than the builders', `install tool tool:doc`
always failed.

**Cause.** A client refused a run that did not reproduce the accepted outputs beside it.

**Fix.** After three tries it installs them from its own run, as builders mount them. It never does so for a package
that was built against the accepted output. Then both stay in the profile as conflicting builds, and only a package that
needs both fails.

**Cost.** Such a sibling has no witnesses. client/local_retry_mixes_variants needed a failing install, and now gets it
from an accepted package that needs both outputs.

**Test.** The script, which CI requires.
