# A Go program without a build id had unpinned randomness

Found by an independent model-run test of Go programs in the sandbox. `crypto/rand` gave other bytes in every build.

**Cause.** The supervisor recognized Go by the note with the build id, so each thread had its own stream.

**Fix.** Version 3 also recognizes Go's sections, which a stripped program keeps.

**Cost.** The section headers of each threaded program are read once.

**Tests.** The script `sandbox/go_without_build_id_is_not_pinned`.
