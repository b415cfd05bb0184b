# A binary key in a list of base64 strings was published

Found by an independent model-run check of publishing. `publish` exited 0 for a JSON array of a certificate and its key, which the previous release refused.

**Cause.** The search joined the two strings, and took the shorter key for the certificate's last line. A binary key is recognized only where a decoding starts.

**Fix.** Each segment of a run is searched as a file too. See [containers in sources](../../source-containers.md). Base64 with punctuation around its lines is decoded once more, line by line.

**Test.** The script.
