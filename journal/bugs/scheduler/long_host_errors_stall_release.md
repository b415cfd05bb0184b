# Long host errors ended the dispatchers' sessions

**Found by** an independent model-run test of power loss and hostile parties.

**Symptom.** With 1 MB errors from 120 keys, the planner lost every machine of the other nodes.

**Cause.** A dispatcher kept whole errors, and joined all reports in one request above the planner's limit of 16 MiB.

**Fix and cost.** A dispatcher keeps 1,200 bytes of an error, and ends a batch of reports at 2 MiB, whatever makes them large.

**Tests.** `a_long_error_is_truncated_before_it_is_reported`, `a_backlog_above_the_request_limit_is_sent_whole_and_in_order`
