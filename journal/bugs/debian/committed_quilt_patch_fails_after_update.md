# A patch from `dpkg-source --commit` failed after a security update

- **Found by** an independent model-run test of the Debian channel, in unreleased code.
- **Symptom.** The build rejected the hunk for `.pc/applied-patches` once an update had appended to `series`.
- **Cause.** `diff -ruNa a b` has the same hunk for both lists, and `split_series` handled only `series`.
- **Fix.** `scripts/patch.sh` handles both lists alike.
- **Cost.** The script is recipe text, so the next import rebuilds the sources that use it.
- **Not covered.** A diff that creates `.pc`, because the source had no quilt patch, was not tested.
- **Test.** `change_of_applied_patches_carries_over_to_an_update_that_appends_to_it`.
