# Random words slow the search for keys

Found by an independent model-run check of the search for keys.
A harmless file of 30 MB with random passwords took over 40 s instead of 0.5 s, and 4.9 GB. The decoder of base85 caused it.

**Cause.** Each column of random digits has up to 17 possible decodings in each of three alphabets, and all were kept until the end of the buffer.

**Fix.** They are decoded and searched one column at a time, which bounds the memory. The time remains: such words cannot be told from a key without decoding them, and a published key is worse.

**Test.** `publisher/random_words_exhaust_memory` for the memory. The script of this name is an expected failure for the time.
