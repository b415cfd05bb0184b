# `fleet` exits 0 while the log is down

Found by an independent model-run check of the operators' tools.
With only the leader left, `fleet` exited 0.

**Cause.** Any replica with the role of a leader excused an unconfirmed charter. That excuse exists for replicas of 0.1.0, which cannot confirm one.

**Fix.** A leader counts only if a majority reports its epoch, term and id.

**Test.** The script of this name.
