# governance/idle_builders_miss_all_replacements

Suspected by an independent model-run test, and reproduced on real processes. After every replica, mirror and scheduler had got a new URL within a minute,
releases stayed pending.

**Cause.** An idle builder sends nothing to the replicas, and looked for amendments only every 5 to 10 minutes. When its scheduler moved too, no URL that it knew answered.

**Fix.** The response to a poll carries a hash of the charter's replicas. A builder looks for amendments within 15 s of a change, at a random time.

**Considered.** The charter's sequence: every amendment by a publisher would then send the whole fleet to the replicas. A shorter interval does so all the time.

**Cost.** About 35 bytes for each poll, and one refresh by each builder after a change of the replicas. A builder that is stopped while all URLs change still needs `url_overrides`.

**Test:** the script.
