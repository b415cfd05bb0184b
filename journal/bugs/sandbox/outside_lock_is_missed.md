# Another build's lock on an input could change a result

Found by a model-run review of the sandbox. A build killed a process that waited for such a lock, and succeeded.

**Cause.** A killed `flock` has no result. And a call counted as the build's own contention if the build had held any lock on the file meanwhile, also a shared one beside the other build's.

**Fix.** In both cases the tracer tries the lock itself, unless the build holds one. If it stays unavailable for 1 s, the run is void. The tracer also waits in that way before a non-blocking call: under load, `sandbox/own_lock_contention_voids_build` failed once, most likely on a lock whose descriptor a sibling had just closed.

**Cost.** The build waits during that second, and a lock that is released within it is missed.

**Tests.** `outside_lock_voids_the_run_after_a_kill_or_the_release_of_an_own_lock`.
