# A read-only home omitted packages

Found by an independent model-run check of the fix for large profiles.
With a search path of 64 to 128 KiB, a program found 780 of its closure's 1,000 modules. That fix caused it.

**Cause.** A path above 64 KiB needs a merged directory. If that could not be created, the rest was dropped, although the whole list would fit.

**Fix.** Without the directory, the variable lists every package if they fit in 124 KiB. Linux allows 128 KiB, and the rest is for the inherited directories.

**Test.** The script, and `long_search_path_ends_with_a_union_of_all_packages`.
