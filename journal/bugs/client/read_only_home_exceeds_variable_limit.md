# A read-only home exceeded the limit of a variable

Found by an independent model-run check of [the complete list](read_only_home_omits_packages.md), which caused it.
With 118 KB of packages and 16 KB of inherited directories, `run` exited 126.

**Cause.** The limit ignored the inherited directories.

**Fix.** It counts them.

**Test.** The script, and `long_search_path_ends_with_a_union_of_all_packages`.
