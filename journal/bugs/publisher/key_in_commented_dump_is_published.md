# A key in a commented or wide dump was published

Found by an independent model-run check of the search for keys. `publish` exited 0 for the output of `xxd` with `# ` before each line, or of `xxd -c 32`, and a client read the key.
A Hearth key in several string literals, and a DER key in a line's second literal, passed too.

**Cause.** A dump's offset was recognized only at the start of a line, with at most 16 bytes after it. A row of escapes began at its line's first quote.

**Fix.** Dumps have their own decoder, which finds a line anywhere and joins lines by their offsets. Each literal is a row. See [containers in sources](../../source-containers.md#dumps-and-base85), also for the cost.

**Test.** tests/system/publisher/key_in_commented_dump_is_published.sh, `key_is_refused_in_any_transcription` and `hearth_key_is_refused_in_several_literals`.
