# A future date from an export by 0.2.0 hides the next exports (open)

- **Found by** a model, while fixing [export_date_returns_below_machines_copy](export_date_returns_below_machines_copy.md).
- **Symptom.** A machine that shared the exporter's fast clock ignores the later exports until that date, and `apt-get update` exits 0.
- **Cause.** apt silently discards an `InRelease` that is older than its copy.
- **Fix.** None. Keeping the date makes every machine with the right time [refuse the exports](export_keeps_future_date.md), which is worse. Deleting the machine's lists ends it.
- **Test.** The script, which is expected to fail.
