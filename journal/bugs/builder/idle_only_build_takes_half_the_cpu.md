# An `idle_only` build takes half of a CPU

Found by an independent model-run check of public bug reports of similar programs.
With autogroups and no CPU cgroup, the build got half of a CPU beside the owner's computation.

**Cause.** The sandbox calls `setsid`, which creates an autogroup with the nice value 0.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
