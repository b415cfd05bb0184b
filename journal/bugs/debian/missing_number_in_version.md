# Versions with a missing number were ordered unlike in dpkg

- **Found by** an independent model-run test of publishing and Debian.
- **Symptom.** `1+ds0-1` counted as above `1+ds-2`, so an import could select the lower one.
- **Cause.** `debversion` orders a missing number below 0.
- **Fix.** A number can be missing only at the end of a part, so one wrapper appends a 0 there before it compares.
- **Test.** `order_is_that_of_dpkg`.
