# A refusal of inotify was signed as the recipe's failure

**Found by.** An independent model-run check of the sandbox.

**Symptom.** While another program held all 128 instances of the builders' user, three builders signed a failure.

**Cause.** Only `mq_open` was checked against a limit that the host shares.

**Fix.** One list has the calls with such a limit: inotify's three, `io_setup` and `mq_open`. Their errors void the run in every version, unless the process has reached its own limit of descriptors.
Each such call now stops twice. A recipe that by itself needs more than a builder's limit is a host error there, as with memory.

**Tests.** The script, and `exhausted_shared_limit_voids_the_run_unless_the_descriptor_limit_explains_it`.
