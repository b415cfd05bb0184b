# apt fell back to a stolen key's build

- **Found by** an independent model-run test of the apt method.
- **Cause.** The search of earlier releases did not check their signers against the current charter.
- **Fix.** A release counts only if its signer is a current publisher or has signed the latest release.
- **Cost.** After any rotation, a binary without an installable build under the new key comes from the archive.
- **Test.** The script (required in CI).
