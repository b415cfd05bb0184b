# Second copies filled small mirrors

**Found** by an independent model-run test of [the rule of two copies](../../two-last-copies.md). After an upgrade, two small mirrors filled their disks.

**Causes.** Both holders that lacked an output with one copy fetched it. And eviction counted a candidate as freed space before the other holders had confirmed
it. Once a peer had evicted the oldest outputs, each pass selected only those, failed, and skipped the evictable ones.

**Fix.** The placement order assigns each missing copy, which must leave the disk above low space. Eviction frees what the deferred copies need. Without progress,
any holder with space takes over after 10 s, and all do after 90 s. Eviction first asks which candidates have two other copies.

**Failed attempts.** The assignment alone failed twice, because of the second cause: one mirror had 12 evictable outputs and evicted none.

**Cost.** A second copy can be 90 s later, during which a handover is incomplete. One more query for every 100 candidates of an eviction.

**Test.** tests/system/upgrade/upgrade_fills_two_small_mirrors.py, and `the_stage_advances_only_without_progress`.
