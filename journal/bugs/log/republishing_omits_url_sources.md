# log/republishing_omits_url_sources

Found by an independent model-run check of recoveries. After an accepted loss, publishing from a machine without the download exited 0 and left the source lost.

**Cause.** A recipe that equals the released one takes its blob ids from the release, so the collection had no bytes to upload.

**Fix.** The collection keeps those URLs. [When sources may be lost](republishing_lost_release_omits_sources.md), one for which a majority answers 404 is downloaded and uploaded.

**Cost.** One `HEAD` for each such source and replica. If its URL fails too, `publish` uploads the others and exits 4, after the release.

**Test.** The script, and log/republishing_uploads_lost_sources.
