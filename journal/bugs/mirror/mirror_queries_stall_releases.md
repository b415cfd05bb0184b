# Anonymous queries displaced uploads

**Found** by an independent model-run test of overload. With 700 clients of `has-blobs` on each of three mirrors that shared one core, a release of two packages did not finish in 60 s.

**Cause.** Queries and uploads shared one queue, which queries held above the limit for uploads. A peer's 429 also stopped copies and listings.

**Fix.** Queries have their own queues, with two threads each, which pause for eight times their work during a flood. A mirror whose query gets 429 tries the copy anyway. The slowest of 17 releases then took 1.1 s. A first attempt, with only a separate queue of 16 threads, still stalled, at a machine load of about 120; the second ran at about 45.

**Cost.** During a flood, most long queries get 429.

**Test.** `a_flood_of_short_queries_displaces_no_upload`, and tests/system/mirror/mirror_queries_stall_releases.py.
