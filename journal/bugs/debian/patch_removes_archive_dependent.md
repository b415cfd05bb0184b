# A patch's version removed a dependent that only the archive has

- **Found by** an independent model-run test of the apt method.
- **Symptom.** `full-upgrade` removed `plugin`, which requires `libdemo1 (= 1.0-1)`, without a warning.
- **Cause.** `list_breaking_builds` checked only the channel's refused binaries and foreign programs, and ignored
  alternatives and versioned `Provides`.
- **Fix.** It checks every relation of every installed binary, or of its offered upgrade.
- **Cost.** Any exact dependent, such as a `-dbgsym` package, holds back a patch with its own version on that machine. `apt
  update` names it.
- **Test.** The script, and `patch_is_withheld_exactly_if_it_would_remove_an_installed_binary`.
