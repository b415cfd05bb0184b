# Dependents kept a yanked patch

- **Found by** a model-run trial of a lead ([debian-leads.md](../../debian-leads.md)).
- **Symptom.** apt installed a program that embedded the yanked patch of its library.
- **Cause.** A yank names one package, and `follow` read no yanks.
- **Fix.** Under `follow`, a build with a yanked patch supplies no root, so its dependents are rebuilt with a fallback. See [the decision](../../debian-fallbacks.md#results-that-arrive-late).
- **Cost.** One query of a mirror in each poll. apt is still offered the old dependent until that rebuild is accepted, and without `follow` until a correction is published.
- **Test.** `follow_rebuilds_dependents_of_yanked_patch.sh`, `yanked_patch_supplies_no_root`. `dependent_embeds_yanked_patch.sh` shows what remains, and is an expected failure.
