# `exclude` missed a path with braces

Found by an independent model-run check of clients. `/{{name}}/.env` matched nothing, and the file was published.

**Cause.** The matcher reads braces as alternatives, unlike Git.

**Fix.** Both readings match, because existing recipes may rely on either. Named classes and `***`, which also matched nothing, are refused.

**Test.** The script, and `braces_in_exclude_are_literal_or_hold_alternatives`.
