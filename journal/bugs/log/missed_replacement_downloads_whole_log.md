# log/missed_replacement_downloads_whole_log

Found by an independent model-run test of the core. It was a regression of log/last_forked_founder_joins_log. A follower that had missed a replacement
downloaded 150 MiB before it voted, and the log was down for 68 s.

**Cause.** It compared the common entries themselves with its peer's, in a recovery too.

**Fix.** Replicas compare a CRC-32 over the CRC-32s of those entries. The store keeps it in memory for every 16th prefix, and computes it during the scan at
its start, so no file changes. Peers are trusted not to lie, so a checksum suffices.

**Cost.** The peer protocol changes. Each entry is checksummed once more, and 16 entries take 4 bytes of memory.

**Test:** the script, and `a_prefix_checksum_depends_only_on_the_entries_of_the_prefix` in store.rs. log/last_forked_founder_joins_log and
log/equal_terms_hide_fork show that forks are still found.
