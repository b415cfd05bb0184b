# Slow readers deferred installs at an idle mirror (partly fixed)

**Found** by an independent model-run review of the deferral of installs. After a restart, twelve readers at 100 kB/s made a mirror defer small installs by seconds.

**Cause.** Only an earlier peak rate told slow readers from a full link, and a new process has none.

**Fix.** No install is deferred while most of the latest new addresses have received at least 2 KiB, and waited for nothing at the end of their first second.

**Failed attempts.** Counting every new address left 11 deferrals in the script, and giving each 250 ms left 3, probably because the slow readers were new too. So those that were slow before the first quick one do not count.

**Still open.** The script passed in two of three runs. The third had 3 deferrals among 120 installs, of which the slowest took 0.4 s. The cause was not found; a mirror that no quick client has used yet still defers.

**Not taken.** A saved peak would not help a new mirror. TCP's receive window would identify readers that throttle themselves, but not those with a slow link.

**Cost.** A full link on which small installs are still quick defers nobody, until they are slow too.

**Tests:** `mirror/slow_readers_defer_installs_at_idle_mirror`, and `slow_readers_defer_nobody_while_new_clients_are_quick` in crates/hearth-transfer/src/server/deferral.rs.
