# A leader without a majority raises no critical alert

Found by an independent model-run check of the operators' tools.
With both followers down, `hearth_log_is_leader` stayed 1.

**Cause.** It exported the Raft role, which a leader keeps when it loses its majority.

**Fix.** The gauge is computed at each scrape, from the role and the condition that `/health` and the handover already use.

**Test.** The script of this name.
