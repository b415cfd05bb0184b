# A second reader extended a listing

Found by an independent model-run test of sandbox version 3, before its release. A loop that wrote a file for each of 3,000 entries had not ended after 30,000.

**Cause.** All readers of a directory shared its latest listing.

**Fix.** A read that ends within a directory leaves the open file at an offset of its own, which identifies that reader's listing.

**Cost.** Four bytes for each such read, and a limit of 16,777,216 of them. `seekdir` takes a new listing, as in version 2.

**Tests.** `second_reader_does_not_change_a_listing`, and the script `sandbox/second_reader_extends_listing` in tests/system.
