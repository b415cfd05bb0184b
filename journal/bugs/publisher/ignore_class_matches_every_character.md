# A class in an ignore file matched every character

Found by an independent model-run check of the importers, as a regression. With `*.[[:digit:]]` in `.gitignore`, `import cargo` silently dropped `helper.c`.

**Cause.** A class that the library might read differently from Git became `?`. That is safe for a refusal, but the importer selects files by the same rules.

**Fix.** Such a class is expanded to the bytes that Git matches. The library cannot name a single byte above ASCII, so a byte that is not UTF-8, or a class with both escapes or ranges and such bytes, matches any byte above ASCII. No cost.

**Test.** The script, and `classes_match_the_same_names_as_in_git`, which compares with `git ls-files`.
