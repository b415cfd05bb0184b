# A builder's hard limit became a signed failure

Found by an independent model-run test of the sandbox. `ulimit -s unlimited` failed.

**Cause.** The host had to allow only the soft limits.

**Fix.** It must allow the hard ones too, or else the probe fails and names the limit.

**Cost.** A host with a finite hard stack limit, or fewer than 4,096 open files, runs no command until that is raised.

**Tests.** The script `sandbox/hard_limits_inherited` in tests/system, and `sandbox/low_hard_limit_is_not_refused`.
