# Builds shared the quota of message queues

Found by an independent model-run test of the sandbox. A build opened 3 queues instead of 6.

**Cause.** The kernel charges each queue to the builder's user too.

**Fix.** EMFILE from `mq_open` voids the run unless the builder's hard limit is unlimited, as in the systemd unit.

**Cost.** A build that exhausts its own limit gets a result only on such a builder.

**Tests.** The script `sandbox/message_queue_limit_shared` in tests/system, and `sandbox/message_queue_quota_used_outside`.
