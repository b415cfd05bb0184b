# Root could not pause a builder whose data directory starts with `~`

**Found by.** An independent model-run check of the operators' tools.

**Symptom.** `sudo hearth builder pause` reported that no builder was running.

**Cause.** The command expanded `~/` with its own `HOME`.

**Fix.** Such a builder creates a symlink to its data directory beside its configuration, and the command follows it. The owner of the file would not do, because `HOME` need not be that user's directory. A builder that cannot write there is still found only with its own `HOME`.

**Tests.** The script.
