# The constant header of a key was refused as a key

Found by an independent model-run check of the search for keys. A file of Python's `cryptography` 38 "has a private key", but has only the first 16 bytes of PKCS #8.

**Cause.** The search joined that literal with a nearby comment, which gave the length of a key, and then tested only the header.

**Fix.** In a transcription, a DER header counts only if at least 16 more bytes follow that are neither text nor another such header.
Requiring the whole DER length was rejected: a short last row is not decoded, so real keys would have passed.

**Cost.** None measurable. A header that other binary constants follow within 256 bytes is still refused.

**Test.** tests/system/publisher/key_prefix_constant_is_refused.sh, and `key_header_without_secret_is_accepted`.
