# log/removal_without_live_majority_stops_log

Found by an independent model-run test of the operator's tools. Removing one replica of three while another was lost
stopped the log for good.

**Cause.** Nothing checked that a majority of the new set was live.

**Fix.** The leader refuses the amendment, and does not change the voters, without a live majority. A replica that fails
within about 2 s of the amendment is not noticed in time.

**Cost:** none.

**Test:** the script, which CI requires.
