# log/empty_disk_stays_in_abandoned_log

Found by an independent model-run test of the log. A wiped member of the resumed log joined the abandoned replicas, and kept serving their log.

**Cause.** A replica ignored a proved abandonment if the resumed log listed it, because that log's leader would make it recover. But it refused that leader's key.

**Fix.** It stops as forked if its charter does not list the summary's signer.

**Cost.** The operator had to start it with an empty directory, until
[log/crashed_founders_cannot_stop_abandoned_log](crashed_founders_cannot_stop_abandoned_log.md) made it recover by itself.

**Test:** the script.
