# A key in triple quotes was published

Found by an independent model-run check of the search for keys.
13 of 40 compressed keys passed in a bytes literal with triple quotes. The splitting of a line into its literals caused it.

**Cause.** A row ended at each quote, also at one of the data.

**Fix.** The line between its outermost quotes is searched too, if that differs.

**Test.** The script.
