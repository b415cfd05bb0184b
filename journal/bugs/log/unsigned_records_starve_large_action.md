# Unsigned records starved an action with a large row

**Found by.** An independent model-run check of [the bound on a round's rows](../../bounded-state-work.md), which caused it.

**Symptom.** Beside 400 requests with invalid signatures, an honest record got no receipt in 28 s on replicas 60 ms apart.

**Cause.** An exclusive round that proposed nothing held the leader's one lock for such rounds during its read barrier.

**Fix.** Only a round that proposes, and so has paid its quota, holds the lock beyond its screening. A flood still delays such a record by the time to screen the requests before it.

**Test.** The script.
