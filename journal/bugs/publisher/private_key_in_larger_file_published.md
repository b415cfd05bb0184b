# A private key in a larger file was published

Found by an independent model-run test of publishing and Debian. A `.env` file of 400 bytes with the publisher's key reached the
log.

**Cause.** The check took any file over 256 bytes as no key.

**Fix.** Every file of a source, and every recipe file, is searched in chunks for the prefix and 64 digits. A read error fails the
command. Compressed or encoded keys are not found. Cost: each local source is read once more.

**Test.** `private_key_is_found_at_any_offset_of_a_source_or_a_recipe`.
