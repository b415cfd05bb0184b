# A project's bytes depended on its history

**Found by.** An independent model-run test of the client.

**Symptom.** A project kept its diverging copy of `tool` while another package needed `tool:doc`. A new project with
that lock file had the accepted bytes.

**Cause.** `sync` applied the rule of profiles, which keeps such a copy while any local output of its run remains.

**Fix.** `sync` takes an accepted output from a local run only if one locked package's closure has both, whatever was
installed.

**Cost.** The sync that restores the accepted output needs a source.

**Test.** The script, which CI requires.
