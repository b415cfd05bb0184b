# log/restarted_replica_stops_cosignatures

Found by an independent model-run test of the keys of majorities. After a near follower's restart, no checkpoint had the cosigner's line, because each signature went through a distant replica.

**Cause.** A missing share excluded its replica for as long as a majority of the others answered.

**Fix.** An exclusion lasts 5 s, and doubles up to 10 minutes until the replica contributes to a signature. [A 403](added_replica_stops_cosignatures.md) excludes no replica any more.

**Cost.** A dishonest replica spoils one round after each exclusion. One that sends valid shares slowly is still never excluded (`log/slow_shares_delay_cosignatures`).

**Test.** The script, and `an_exclusion_ends_and_doubles_when_it_is_repeated`.
