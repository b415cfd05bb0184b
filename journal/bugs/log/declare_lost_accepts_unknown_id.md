# log/declare_lost_accepts_unknown_id

Found by an independent model-run check of commands. `declare-lost 33` exited 0, and the log kept waiting for replica 3.

**Cause.** No id was checked.

**Fix.** The replica refuses an id that neither its peers nor any amendment that it knows have. `--accept-data-loss` still takes any, because it can name replicas that only a lost amendment added.

**Test.** The script.
