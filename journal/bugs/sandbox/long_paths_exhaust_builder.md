# An output's paths grew the builder's memory without a limit

**Found by.** An independent model-run check of the sandbox.

**Symptom.** 200,000 files under a path of 3,000 bytes took 600 MB with `memory_bytes` of 100 MB.

**Cause.** The check of an output's needs keeps every path, outside every limit.

**Fix.** The walk that checks the length of paths runs first, and now charges each entry twice its path and 256 bytes against `memory_bytes`. An excess voids the run, as one during the build does. The default of 16 GiB admits more ordinary paths than `disk_bytes` does.

**Tests.** `sandbox/long_paths_exhaust_builder`, and `output_whose_paths_exceed_the_memory_limit_voids_the_run`.
