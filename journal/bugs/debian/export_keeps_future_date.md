# One export under a fast clock froze apt

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** apt refused every later `InRelease` for a week.
- **Cause.** The date never decreased, because apt ignores an earlier one.
- **Fix.** The old date is kept only up to 5 s after the later of the clock and the cosigners' time. The second bound keeps the date under a clock that is behind.
- **Cost.** A machine whose own clock was ahead too ignores the exports until that date, so [a fast clock no longer sets it](export_date_returns_below_machines_copy.md).
- **Test.** The script, and `date_decreases_only_from_the_future`.
