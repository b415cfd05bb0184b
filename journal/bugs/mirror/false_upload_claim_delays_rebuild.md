# A false claim of an upload delayed a rebuild by an hour

**Found** by reading.

**Cause.** A mirror could not tell another's claim from a slow upload.

**Fix.** A builder that is uploading a listed blob says so in its polls, with a signature that names the recipient. Without such a notice from a builder that
was asked, a claim expires after 55 s plus 1 s for each MiB. A shorter timeout alone would rebuild the outputs of every builder with a slow link.

At first mirrors decoded a notice with a version byte that builders did not write, so every claim expired. tests/system/mirror/slow_upload_is_not_rebuilt.py found that.

**Cost.** One signature for each poll during a restoration. The script's output returns after 62 s.

**Test.** `a_claim_that_no_signer_corroborates_expires_within_a_minute`, and tests/system/mirror/false_upload_claim_delays_rebuild.py.
