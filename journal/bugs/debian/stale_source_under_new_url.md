# A new URL with the old digest published the old source

Found by an independent model-run test of publishing and Debian. Version 1.1 was installed with the content of 1.0, and its URL
was never requested.

**Cause.** The cache, the latest release and the recovery from the network all looked a source up by its digest alone.

**Fix.** The cache records each URL that had a digest. A release spares the download only for an unchanged recipe. Recovery is
refused if the digest belongs to another version or another URL. Recording URLs in the release would be exact, but changes the
log's format. So with a cold cache, a new URL under an unchanged version is not detected. Cost: a changed recipe downloads each
URL that this machine has not checked.

**Test.** `new_url_is_checked_although_its_digest_is_cached`, `new_version_never_takes_the_released_source_of_its_old_digest`.
