# Bugs in the fixes of the `clients12` finds

Found by an independent model-run test of the apt method. Each row is a script in tests/system/clients13.

| Script | Cause | Fix |
|---|---|---|
| `equal_version_upgrades_forever` | The installed archive file was taken for the patch with its version | A version that ends with `+~r0` is the archive's. `removed_patch_reverts_security_update` guards against the downgrade that the loop had masked |
| `failed_dependent_hides_accepted_patch` | The installed dependent was checked, not its offered fallback | The fallback is checked |
| `native_upstream_release_is_downgraded` | A native version was cut at any `+` or `~` | It is cut only at `+deb`, `~deb` or `+nmu` |

The other finds have their own entries.
