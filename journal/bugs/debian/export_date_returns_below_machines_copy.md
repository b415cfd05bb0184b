# A machine that shared a fast clock ignored the next export

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** After the clocks were corrected, `apt-get update` exited 0 and kept the old index.
- **Cause.** The first export was dated a day ahead, and apt silently discards an `InRelease` that is older than its copy. No later date suits both that machine and one that refuses a date from the future.
- **Fix.** The date no longer gets ahead: it advances only to the earlier of the clock and the cosigners' time.
- **Cost.** `Date` may be earlier than the export. A machine still ignores the exports if it has a future date from 0.2.0, or from a time when most cosigners were ahead too.
- **Test.** The script, and `date_decreases_only_from_the_future`.
