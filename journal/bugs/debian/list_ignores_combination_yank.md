# `list` and `sync` ignored a yank with `+with.`

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** The manifest had only the installed outputs, and the client's matcher got no siblings.
- **Fix.** The manifest records the blob ids of each output's siblings.
- **Cost.** A package that an earlier version installed gains them at its next install or upgrade, which may add a generation.
- **Test.** `list_applies_the_yank_of_a_combination_whose_sibling_is_not_installed`.
