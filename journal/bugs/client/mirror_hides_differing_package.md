# A mirror hid a differing package

Found by an independent model-run check of `verify`. With an empty listing, `--allow-uncovered` exited 0.

**Cause.** Absence was taken from the listing.

**Fix.** The log confirms it, and a package that it has is fetched despite the listing. See [lock coverage](../../lock-coverage.md), also for the cost.

**Test.** The script.
