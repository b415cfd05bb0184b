# Leads on versions, patches and archives

Independent model-run tests left these suspicions untried. The trials used a devnet with real apt and dpkg, once each.

| Suspicion | Result |
|---|---|
| A file name that `diff` quotes is skipped | Not reproduced: the patch's new file `"two words"` was installed |
| `apt install` gives no warning without the log | Not reproduced: with every replica paused, both the method and the hook warned |
| Dependents that embed a yanked patch are still offered | Reproduced: one that had copied the patched file was installed. A yank names one package, so yank the dependent too. Unchanged |
| `publish --wait --timeout 4` overruns with the log paused | `bugs/publisher/wait_overruns_timeout.md` |
| Only the first xz stream of a member is read | True by reading. Both decoders now read every stream; a unit test in deb.rs has a control member of several streams |
| `build --json` prints the action id of domain 0 | Reproduced: `why` printed another id for a channel in its own domain. Unchanged: the id is that of the local build, which needs no network |
| The method ignores `Acquire::http::Proxy` | Reproduced: the proxy got requests only with `http_proxy`, and `apt update` failed without it. Unchanged: that option often names a cache for Debian's archive alone |
| `--lifetime-days` is ignored | `bugs/publisher/lifetime_option_ignored.md` |
| An empty recipe drops a package | `bugs/debian/power_loss_after_import_removes_package.md` |
| A binary moves between sources | `bugs/debian/moved_binary_keeps_patched_version.md` |
| An earlier release's listing is not verified | `bugs/debian/source_hides_earlier_build.md` |
| A change of `--mirror` rebuilds everything | `bugs/debian/mirror_change_rebuilds_every_source.md` |
| A missing number sorts below 0 | `bugs/debian/missing_number_in_version.md` |

## Why the three unchanged results break no promise

These conclusions come from reading the promises and the sections that they cite, not from further runs.

- **`Acquire::http::Proxy`.** D5 names two options of apt, `Acquire::Retries` and `APT::Sandbox::User`. C14 promises the proxy
  variables, and `http_proxy` worked. Without it `apt update` reports its failure. Support for the option would be a feature.
- **The action id of `build --json`.** U6 says "the id that the network will accept". Its source, docs/recipes.md, is about the
  *output's* id, and no build can read the domain. An action id covers the domain by design (V13), and no document says that the
  field `action` is the channel's. A script that queries the log must take the id from `why`.
- **Dependents that embed a yanked patch.** D8's "every build with that patch" means builds of the patched source: its section
  links to docs/maintainers.md, where the advisory covers "every version of the package with that ending". C8 refuses a yanked
  version in a runtime closure. Only `audit` promises the build graph (A3). The risk remains: apt installs a statically linked
  dependent until the publisher yanks it too, or publishes a correction that rebuilds it.

## A documented limit that breaks D6

With libdemo1 1.0-1+local1 installed, `apt-get install` exits 100 for a package of the archive that requires `libdemo1 (= 1.0-1)`.
D6 says that exact dependencies hold. `bugs/debian/patch_blocks_new_archive_dependent.md` has the attempts at a fix.
