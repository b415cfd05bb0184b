# log/bucket_prefix_is_percent_encoded

**Open.** The fix below was [undone](../../log-small-disks.md#sources) with the rest of its commit, and the script is an expected failure.

Found by an independent model-run check of outside specifications. `restore` found no backup that another tool had copied to the prefix `zürich`.

**Cause.** `Path::from` percent-encodes, and the S3 client encodes the result again for the URL.

**Fix.** The prefix is literal. If the two forms differ, the first access lists both, and takes the encoded one if only that has objects.

**Cost.** Up to two listings for such a prefix. An earlier release does not see a new location below it.

**Test.** The script, and `a_prefix_is_literal_unless_only_its_encoded_form_has_objects`.
