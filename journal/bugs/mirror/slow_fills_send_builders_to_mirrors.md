# Slow fills send builders to the mirrors

**Found** by an independent model-run check of a rollout. With 48 MB of cold inputs, the rebuild had not ended after 90 s.

**Cause.** A 202 that outlasted its timeout counted as a failure. Caches were demoted when the next one delivered the blob that they had just received, so builders and other caches went to the mirrors and starved the fills.

**Fix.** Caches that answer 202 are asked in rounds. A cache duplicates one fill at a time, a suspect is demoted only if it fails a request for the same blob, and mirrors admit fills before builders. See [Slow sources](../../slow-sources.md).

**Cost.** If every cache answers 202 for ever, a download waits 24 s before it asks a mirror.

**Test.** tests/system/mirror/slow_fills_send_builders_to_mirrors.py, and in CI `slow_fills_are_duplicated_only_within_the_budget`, `caches_that_defer_every_request_are_left`, `builders_that_fill_the_link_do_not_keep_out_the_fills`.
