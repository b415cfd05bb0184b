# A mirror that the charter listed twice exited after an upgrade

**Found** by an independent model-run test of the operator's tools. Under a charter that 4ae497b had admitted, the mirror panicked within seconds of every start
once it had evicted a command's output.

**Cause.** `list_holder_urls` assumed that the list of peers omits exactly one entry of the charter, but it omitted every occurrence of the mirror's own URL.
Placement and the scheduler's count of copies also still counted a repeated URL twice, so such a charter kept two copies of some blobs. The earlier fix
(mirror/duplicate_mirror_url.md) only refused new charters.

**Fix.** A repeated URL is one mirror in `rank_mirrors`, in a mirror's peers and sources, and in the scheduler's queries. A peer is looked up by its index in the charter.

**Cost.** Under such a charter, upgraded mirrors copy the third copies that were missing. The holders are a superset of those that older clients compute.

**Tests.** `a_repeated_url_counts_as_one_mirror`, and tests/system/upgrade/repeated_mirror_url_panics_after_upgrade.py. No test covers the scheduler's count.
