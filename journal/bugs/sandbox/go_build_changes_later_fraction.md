# The fraction of a second after `go build` varied

Found by a model-run review of the clock. A later file had 13 or 22 µs. Ten builds that end with a link agreed.

**Cause.** Goroutines create files after the last edit, in no fixed order.

**Fix.** When a Go process that has had children and has edited files exits, the file clock advances to the next whole second.

**Cost.** One more second. The fractions of that process's own files still vary, as under `make -j`.

**Test.** The script `sandbox/go_build_changes_later_fraction`.
