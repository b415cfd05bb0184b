# A key in an irregular dump was published

Found by an independent model-run check of the search for keys.
Keys passed in dumps whose offsets are constant, decrease or gain a digit, and in those with other columns. The decoder of commented dumps caused it.

**Cause.** It replaced a decoder of single lines, and needs consistent offsets.

**Fix.** Both run, so the search finds whatever either does. The tester compared 122 forms with seven keys each.

**Test.** The script, and `key_is_refused_in_any_transcription`.

**Still missed.** 13 of those forms hide at least one of the keys, before and after. Among them are a dump in reverse order, one with two spaces between words of two bytes, and a DER key after an apostrophe, as in `&'static [u8]`.
