# What decides a replacement

Independent model-run checks found about 30 histories in which `publish`, `promote`, `sync`, `upgrade` or `export oci` disagreed with `install` about a replacement. Most took one fact for another.

| Taken for | Now |
|---|---|
| "every package has a result" for "no base is needed", in `publish` and in `promote` | One function, `is_rebuilt`: the release also has no failure that its oldest base lacks. |
| "the check is accepted" for "its release may be promoted" | Each check that the target does not list yet passes the promotion checks of its own release, and must keep the target's fixes. |
| version strings for "clients can apply the check" | `promote` composes the whole replaced set of each base with the client's `ComposedGraph`. |
| "this directory has no template" for "the check has none" | The published check's version shows whether a template entered it. |
| the release's own graph for what an install gets | `export oci` and the lock of `sync --update` go through `plan_replacements`. |
| the order of the trailer for the age of its checks | `CheckRelease::list_by_preference`, for clients and maintainers alike. |
| a failed program for "nothing to compare" | `compare.sh` runs no program in a condition or a pipeline. |

## Options

- **Record the template in the check's environment.** A named publication could then generate a new check. It was not built: released checks lack the variable, and a template can have sources. Recomputing the version without a template works for every check.
- **Require `od` or `cmp` in the root.** The first version used `cmp -n 4` for the ELF magic, and tested it at the start. The roots of tests/promises have no `cmp`, and passed before, so users' roots may lack it too. `cut` and `sha256sum` were already needed.
- **Keep a base while any package fails.** A large collection always has failures, so every fix would stay in force for good. Comparing with the oldest base's failures ends it. At first every new failure kept the base, also that of an added package, which blocked later fixes and promotions. The log is now asked whether a base has accepted the package. A failure with dependents still keeps the base, because a report does not name them.
- **Count every dynamic symbol of a program.** A program that stops using `stderr` would fail the check, because its copy of that variable is a defined symbol. Symbols at the address of a copy relocation are skipped.

## Not done

The plan was one pure resolution function, run by `promote` on the proposed release, with a model test of every sequence of five maintainer's steps. Neither exists: `plan_replacements` fetches its evidence as it decides, and a proposed release has no evidence yet. `promote` still predicts with `restrict_trailer`, and the tests are single histories.

A lock has no field for a fix that was rebuilt, and released clients refuse unknown fields, so `sync --update` protects only a lock that has the replacement.

## Costs

- `publish` fetches the published check's build graph, once for each platform, while a replacement exists.
- `publish` and `promote` send one status query for each new failure, base and platform, until a base has accepted one.
- `promote` compares one more release for each earlier check that the target does not list, and waits up to 10 s for a mirror to serve the libraries.
- A target whose rebuild has a new failure of a package with dependents or an accepted earlier build keeps its bases, so a further fix reaches it ahead of the rebuild only with `--allow-regressions`.
- A manifest's root has the new optional field `earlier_replacements`, which released clients ignore and drop.

## Open, with their scripts

| Script | Why it is open |
|---|---|
| client/sync_update_unfixes_rebuilt_lock | Only a new field in the lock can remember the fix in a new checkout, and released clients refuse it. |
| publisher/failure_with_dependent_blocks_next_fix | A report does not name a failure's dependents. Counting them is not enough, because an old package may have gained the failed dependency. |
| publisher/check_accepts_reordered_structure | Symbols have no layout. It needs a comparison of debug information, such as `abidiff`, in every check's root. |
| publisher/yanks_skip_unlisted_fallback | Released clients enforce the limit of 8 fallbacks. |

Clients of 0.2.0 ignore fallbacks, and no later release can change that.
