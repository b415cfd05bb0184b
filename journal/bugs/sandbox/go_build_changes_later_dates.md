# The file time after `go build` varied

Found by an independent model-run test of Go programs in the sandbox. A file written after `go build` had another second in each build.

**Cause.** Three races. `go build` edits each archive in place, and only the first such edit between two exits of children took a second. It dates about 400 cache files with `Chtimes(time.Now())`, and each could round the file clock up by 10 ms. And several goroutines create the cache entry of the empty output at once, which looked like an edit, or like a file that follows `rm`.

**Fix.** In a Go process that has children, the first four such opens of each path take a second each, so the sum does not depend on their order. An edit by a Go process discards the fraction. A process that dates files with its readings no longer rounds them up. An open of an empty file, or of one that another thread is creating, is no edit. Treating `go` as a parallel `make` was rejected: the build id keeps the file's size, and whether that takes a second is a race too. With only the first two races fixed, the script gave 53 and 55 s. Without the rule for a pending creation, Go 1.26 gave 77 and 78 s.

**Cost.** The fraction of a second after `go build` still varies. Two goroutines that create one non-empty file at the same moment can still add a second; the builds that were traced have no such file.

**Tests.** The script `sandbox/go_build_changes_later_dates`.
