# Second copies fill small mirrors (open)

**Found by** an independent model-run test of the rule of two copies, which caused this and
`mirror8/releases_fill_mirror_with_evictable_outputs`. The rule stays, because one copy lost outputs.

**Cause.** Both holders that lack an output with one copy fetch it, and eviction keeps preferred third copies until the disk is
seven eighths full.

**Failed attempt.** A holder that was short of space left the second copy to the preceding holder. One mirror still answered 503.
Evicting third copies below the adoption reserve passed the second script once, but with both changes
`mirror4/disk_replacement_loses_old_outputs` failed its set-up for an unknown reason. Neither change was kept.
