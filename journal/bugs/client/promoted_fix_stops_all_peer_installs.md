# A promoted fix stopped all offline installs from a peer

Found by an independent model-run check of clients. Even an unrelated package exited 4.

**Cause.** A client needs the check to see that a package is not replaced, and a peer's evidence lacked it.

**Fix.** The peer copies the evidence of each listed check.

**Cost.** One more verification of each channel's head per refresh, and a second copy while a check is listed.

**Test.** tests/system/client/promoted_fix_stops_all_peer_installs.sh.
