# A file that a Latin-1 pattern ignores was published

Found by an independent model-run check of clients. `publish` exited 0.

**Cause.** The pattern was decoded lossily. Some classes and `***` were also read differently from Git.

**Fix.** Each such part becomes a wildcard, and such a negation is dropped. So a few more files may be refused than Git ignores.

**Test.** The script, and `every_pattern_that_git_applies_refuses_its_file`.
