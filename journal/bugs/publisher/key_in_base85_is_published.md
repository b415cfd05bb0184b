# A key in base85 was published

Found by a model-run review of the search for keys. `publish` exited 0, and a client read the key. Git's binary patches have this encoding too.

**Cause.** The search had no decoder for it.

**Fix.** It decodes three alphabets where the digits are as varied as those of a key. See [containers in sources](../../source-containers.md#dumps-and-base85), also for the cost.

**Test.** tests/system/publisher/key_in_base85_is_published.sh, and `key_is_refused_in_any_transcription`.
