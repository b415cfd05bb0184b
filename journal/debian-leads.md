# Leads on versions, patches and archives

Independent model-run tests left these suspicions untried. The trials used a devnet with real apt and dpkg, once each.

| Suspicion | Result |
|---|---|
| A file name that `diff` quotes is skipped | Not reproduced: the patch's new file `"two words"` was installed |
| `apt install` gives no warning without the log | Not reproduced: with every replica paused, both the method and the hook warned |
| Dependents that embed a yanked patch are still offered | Reproduced: one that had copied the patched file was installed. A yank names one package, so yank the dependent too. Unchanged |
| `publish --wait --timeout 4` overruns with the log paused | Reproduced: exit 4 after 12 s, with the pause 2 s after the start. Open |
| Only the first xz stream of a member is read | True by reading. Both decoders now read every stream; not tried with such a file |
| `build --json` prints the action id of domain 0 | Still so by reading; not tried |
| The method ignores `Acquire::http::Proxy` | Still so by reading: it honors only the proxy variables. Not tried |
| `--lifetime-days` is ignored | `bugs/known-lifetime_option_ignored.md` |
| An empty recipe drops a package | `bugs/power-power_loss_after_import_removes_package.md` |
| A binary moves between sources | `bugs/clients7-moved_binary_keeps_patched_version.md` |
| An earlier release's listing is not verified | `bugs/clients7-source_hides_earlier_build.md` |
| A change of `--mirror` rebuilds everything | `bugs/clients7-mirror_change_rebuilds_every_source.md` |
| A missing number sorts below 0 | `bugs/debian-missing_number_in_version.md` |
