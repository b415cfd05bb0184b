# Busy caches send builders to the mirrors

**Found** by an independent model-run check of a rollout. The mirrors sent 46 to 79 copies of inputs that every cache held.

**Cause.** Six answers of 429 took milliseconds and used up a blob's attempts, and a builder never returned from the mirrors.

**Fix.** Busy caches are asked in rounds with a backoff, and a download that the mirrors refuse returns to the caches. See [Slow sources](../../slow-sources.md).

**Cost.** If every cache answers 429 for ever, a download waits 24 s before it asks a mirror.

**Test.** tests/system/mirror/busy_caches_send_builders_to_mirrors.py, and in CI `busy_caches_are_asked_again_instead_of_the_mirror`, `a_reader_returns_to_the_caches_when_the_mirror_refuses_it`. An earlier test required the mirror after six answers of 429, which was this bug. It now uses 502.
