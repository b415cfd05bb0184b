# One replica's false `/v1/size` gave 503, or a stale answer

- **Found by** an independent model-run test of the core.
- **Cause.** The dashboard trusted one replica's size. The scheduler asked a second only if the first was too large.
- **Fix.** Both use `wait_until_applied`, which requires the sizes of two replicas to be applied, and asks another every 200 ms.
  Two lying replicas can still cause a stale answer.
- **Cost.** One more round trip for each status.
- **Test.** The script, and `one_false_size_decides_no_wait_of_a_follower`.
