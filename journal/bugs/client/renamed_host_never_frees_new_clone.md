# `gc` never freed a renamed host's new checkout

Found by an independent model-run check of [the fix for cloned machines](cloned_machines_count_as_one_checkout.md), which caused it.
After a change of the host's name and a new checkout at the same path, `gc` kept the deleted project.

**Cause.** The record of the earlier name had the earlier directory, and so matched nothing.

**Fix.** `sync` removes it with the record that it replaces.

**Test.** The script.
