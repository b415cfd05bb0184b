# An unlisted mirror asked only once for an evicted output

**Found** by an independent model-run test of the mirrors. After an outage of 3 s, it answered 202 until its restart.

**Cause.** Only a `GET` makes a peer restore an output, and later attempts were queries.

**Fix.** While readers ask, the mirror repeats the `GET` every 5 s.

**Cost.** Those requests.

**Test.** `a_later_request_for_an_evicted_output_starts_another_copy`. The script is tests/system/mirror/unlisted_mirror_never_requests_again.py.
