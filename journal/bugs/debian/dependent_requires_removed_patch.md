# A fallback required a removed patch's version

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Relations were checked only against refused dependencies.
- **Fix.** Those of a build from an earlier release are also checked against the latest builds.
- **Cost.** With any refusal, every offered stanza is parsed once more.
- **Test.** The script (required in CI).
