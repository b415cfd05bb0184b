# A lasting overload divides a link until transfers time out

**Found** by reading, and then shown by `hearth-bench saturation`. At twice the capacity, installs reached 30% of it and 77 failed. Uploads stayed at 20% after the overload had ended.

**Cause.** A mirror started every bundle and every upload, however full its link was.

**Fix.** It limits the client addresses that it serves at once, in each direction. See [Saturation](../../saturation.md#the-limit-of-clients).
It is partial: after four times the capacity, some installs still fail and uploads still collapse.

**Cost.** A new status and header, which only new clients use. An install can wait for 120 s before its evidence.

**Test.** In CI, `only_many_addresses_near_the_peak_rate_defer_and_only_a_deferrable_request`, `deferring_source_costs_only_time_and_delays_no_other_answer` and
`slow_uploaders_keep_out_no_needed_blob_and_no_operator_for_long`.
