# One mirror that answered 429 stopped all restoration

**Found** by an independent model-run test of the mirrors. An install of an evicted output failed although builders held it.

**Cause.** A 429 counted as an upload in progress, for an hour.

**Fix.** It keeps no required blob from being listed for builders, and delays the report of a loss by a minute at most.

**Cost.** None.

**Test.** `a_peer_that_answers_429_does_not_keep_builders_from_being_asked`, and tests/system/mirror/one_busy_mirror_blocks_restoration.py.
