# `apt update` waited for the log once for each release

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** Without the replicas it took minutes.
- **Cause.** Each query with a refusal asked the log afresh, for 5 s.
- **Fix.** After one unconfirmed answer, the rest of the update asks only the sources. A refusal that the log has not confirmed was a
  refusal before too, and each download still asks the log.
- **Test.** The script.
