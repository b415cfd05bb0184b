# An ignored SIGCHLD broke builds

Found by an independent model-run test of other projects' bug reports. `hearth build` said that the sandbox does not work.

**Cause.** `execve` keeps the disposition, and the kernel then reaps each child.

**Fix.** `main` restores the default action.

**Cost.** The program of `hearth run` gets the default action too.

**Tests.** The script `sandbox/ignored_sigchld_breaks_builds` in tests/system.
