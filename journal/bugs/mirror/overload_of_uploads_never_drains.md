# An overload of uploads never drained

**Found** by `hearth-bench saturation uploads`. After 60 s at four times the capacity, the backlog never drained.

**How it showed.** Two mirrors ran at their links' rate. The third dropped about 60% of its packets, and thousands of connections were retransmitting. Ten minutes later the three had 1,666 partial files.

**Cause.** By reading, three gaps in the [limit of clients](../../saturation.md#the-limit-of-clients) kept that link congested. They were closed together, and none was measured alone.

| Gap | Fix |
|---|---|
| An upload that had timed out counted as begun, so each retry bypassed the limit and timed out again | After 15 s without a request it counts as new, unless it has stored 1 MiB |
| An uploader counted only while the mirror saw its request, and a low rate lifted the limit altogether | It counts until its next request, for up to 2 s. A low rate lets the count about triple in a second |
| Each refused operator was exempted every 120 s | It also waits 2 s for each refused operator, and one is exempted in a second at most |

**Cost.** Among 400 refused operators, one that is always unlucky waits 800 s instead of 120 s. A small upload that was silent for 15 s may start again at another mirror.

**Tests:** `a_small_upload_that_has_timed_out_counts_as_a_new_one` in crates/hearth-mirror/src/upload_tests.rs, and `every_operator_is_exempted_but_only_one_in_a_second` in crates/hearth-mirror/src/refused_operators.rs.
[Saturation](../../saturation.md#uploads-after-the-fix) has the measurements.
