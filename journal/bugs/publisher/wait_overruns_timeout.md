# `--wait` overran its timeout without the log

- **Found by** an independent model-run test of the publisher.
- **Symptom.** With every replica paused, `publish --wait --timeout 4` ended after 10 to 12 s.
- **Cause.** The timeout was checked only before a poll, and one more poll followed it. Each could take 5 s, or 10 s for a
  mirror.
- **Fix.** The whole wait is abandoned 2 s after the timeout, or after 5 s if that is later, so that `--timeout 0` gets an
  answer.
- **Cost.** A last poll that takes longer gives exit status 4 for a finished release.
- **Test.** The script (required in CI).
