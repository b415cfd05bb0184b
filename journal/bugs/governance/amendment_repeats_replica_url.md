# An amendment can repeat a URL

Found by an independent model-run check of the operators' tools.
An amendment that listed a replica's URL as a mirror was logged.

**Cause.** The leader compared only the mirrors and the schedulers, and only in an amendment of the services.

**Fix.** One check covers the URLs of all nodes and the schedulers' keys, in every amendment. A duplicate that the charter already has may stay. Only the leader checks it, so old logs replay.

**Test.** The script of this name.
