# A domain amendment breaks old clients

Found by an independent model-run test. After one `propose-domain`, a client of f65d1ca failed on every channel.

**Cause.** Every bundle holds every amendment, and that client cannot decode this kind. It cannot be omitted, because later
amendments chain to it.

**Fix.** The command refuses while any channel's latest release has an older format, unless the operator passes
`--clients-upgraded`. The released client cannot be repaired, and reusing an old variant would give clients of 4ae497b other
domains.

**Cost.** One more flag during an upgrade. An old client that remains despite it still stops.

**Test.** The script, which now accepts a refusal that names this cause. It needs the binary of f65d1ca.
