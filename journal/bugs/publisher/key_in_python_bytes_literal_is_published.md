# A key in Python's bytes literals was published

Found by an independent model-run check of publishing. `publish` exited 0, and a client read the key.

**Cause.** Lines of base64 were joined only across punctuation.

**Fix.** Lines of one width are joined across any text. See [containers in sources](../../source-containers.md), also for the cost.

**Test.** tests/system/publisher/key_in_python_bytes_literal_is_published.sh, and `key_is_refused_in_any_transcription`.
