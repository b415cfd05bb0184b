# An ignore pattern in Latin-1 matches other names too (open)

Found by a model-run review of the ignore rules. A source is refused for a file that Git does not ignore. `allow.ignored` admits it, and nothing leaks.

**Cause.** The glob library cannot name a single byte above ASCII, so such a byte [matches any of them](ignore_class_matches_every_character.md).

**Not fixed.** An exact match needs a matcher of bytes in place of that library.

**Test.** tests/system/publisher/latin1_ignore_pattern_matches_other_byte.sh, which fails.
