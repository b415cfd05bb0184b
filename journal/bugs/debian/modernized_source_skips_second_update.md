# The hook missed a modernized source

- **Found by** an independent model-run check of the Debian connector.
- **Symptom.** After `apt modernize-sources`, one `apt update` neither warned of a replaced patch nor offered an update that a revision hid.
- **Cause.** The hook named `00-hearth.list`, which apt had replaced with `00-hearth.sources`.
- **Fix.** It takes the file that exists, and `setup-apt` removes the converted one.
- **Cost.** A machine gets the new hook when `setup-apt` runs again.
- **Test.** The script, and `hook_updates_the_source_in_either_format`.
