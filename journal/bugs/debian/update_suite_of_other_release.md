# `testing-security` bypassed the priority filter

- **Found by** an independent model-run test of publishing and Debian.
- **Cause.** Any suite with `security` or `updates` in its name counted, at any priority from 500.
- **Fix.** It counts only if its codename, which `apt-cache policy` reports, belongs to a release of the highest priority.
- **Cost.** One more `apt-cache` run on machines with several priorities.
- **Test.** `update_suite_counts_only_for_the_preferred_release_under_any_alias`.
