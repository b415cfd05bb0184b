# Installing a sibling removed a raised binary

Found by an independent model-run test of the fixes to publishing and Debian. `apt-get install plugin` removed `tool`.

**Cause.** The bound of `Breaks: tool (>> VERSION)` moves with the binary's own version, and only installed binaries were raised.

**Fix.** A binary that is not installed and has such a bound on a raised sibling is raised to the same base version. The rewritten
file thus still depends only on its own version. This needs the channel's build of that binary, so it does not cover a source that
the channel has dropped.

**Test.** `binary_that_would_break_a_raised_sibling_is_raised_too`.
