# A suite of lower priority hid a security update

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** The method took the highest version of priority 500 or more, which also explains `replaces_offer_overrides_default_release.sh`.
- **Fix.** Only the highest priority counts, and suites with `security` or `updates` in their name.
- **Cost.** A package that was installed from a suite of lower priority is compared with the default release.
- **Test.** The script.
