# One Latin-1 byte in an index disabled the offers for `Replaces`

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** The whole output of `apt-cache` had to be UTF-8.
- **Fix.** Invalid bytes become U+FFFD.
- **Cost.** An offered stanza shows that character.
- **Test.** The script.
