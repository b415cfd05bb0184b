# `publish --lifetime-days` was ignored for unchanged packages

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** It printed "Unchanged" and kept the old expiry, also in `publisher/republish_ignores_lifetime.py`.
- **Cause.** Any release with half of the requested lifetime counted as equal.
- **Fix.** With the option, the expiry must also be within 12 hours of the requested one. That covers shorter lifetimes and `promote`, and a
  retry still publishes nothing.
- **Cost.** A daily job that passes the option publishes a release each day.
- **Tests.** Both scripts; the second is required in CI.
