# Another `--mirror` rebuilt every source

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** Each recipe got a new `seal.epoch`.
- **Cause.** The epoch was kept only for an equal text.
- **Fix.** URLs, the description and the homepage no longer count.
- **Test.** The script (required in CI).
