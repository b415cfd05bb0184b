# Forwarded appends used up a follower's descriptors

Found by an independent model-run check of the core. With a limit of 4,096 descriptors, a hung leader and 5,000 clients, a follower exited with "Too many open files".

**Cause.** Each forwarded request opened a connection to the leader, outside every limit.

**Fix.** Forwarded appends, attestations and queries each have a queue with 1/64 of the descriptors. See [the decision](../../bounded-state-work.md).

**Cost.** At a limit of 4,096, a follower forwards 64 appends at once. Others wait for up to 1.5 s, and then get 429.

**Test:** tests/system/log/forwarded_appends_exhaust_descriptors.py.
