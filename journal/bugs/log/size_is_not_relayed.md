# Dashboards and schedulers that reached only one follower answered 503

- **Found by** an independent model-run test of the log. It was a regression of `client/overstated_size_fails_dashboard.md`.
- **Cause.** They needed `/v1/size` from two replicas, and that query is not relayed.
- **Fix.** After 200 ms they also accept the largest size that a majority attests. Attestations are relayed.
- **Cost.** A follower that lags sends one more request to each replica.
- **Test.** The script (required in CI).
