# The method mispredicts apt's choice among providers, and pins by source or origin

Found by an independent model-run test of 8989f2c. All three are open, and no fix was attempted.

| Script in tests/system/core19 | Symptom | Cause |
|---|---|---|
| `preferred_provider_removes_binary` | apt installs a provider that conflicts with an installed binary, and removes that. | method/archive_update.rs checks the first provider by name, but apt selects by `Priority`. |
| `source_pin_withholds_patch` | A pin that permits the offered version counts as excluding it. | The temporary index of method/pins.rs has no `Source` and no origin. |
| `origin_pin_removes_sibling` | A binary that a pin of the channel's origin excludes is removed. | The same. |

The first two are regressions of 8989f2c. It stays, because without it any pinned binary of the channel could be removed.
