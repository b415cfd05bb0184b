# A script's first append was never acknowledged

**Found by.** One run of log/crash_keeps_abandoned_index that ended with a set-up error.

**Cause.** The script, not the log. It sent that append only to replicas 1 and 2, and a follower answers 421. Any founder can win the first election:
under load, replica 3 led 2 of 6 fresh logs. The output of the failed run was not kept.

**Fix.** The script sends it to every replica. Of the scripts that CI requires, only log/one_way_cut_blocks_comparison appended through
a replica that may have lost the leadership. The 44 required scripts that mention replicas also pass with a build whose last voter campaigns first.

**Cost.** None.

**Test.** The script.
