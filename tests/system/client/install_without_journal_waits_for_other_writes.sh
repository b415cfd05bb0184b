#!/bin/bash
# Promise: none by id. An install's flush (C4) must not wait for the writes of other programs.
# Trigger: that of client/install_waits_for_other_writes, on ext4 without a journal.
# Expected: the install takes at most 12 s.
# Got: it waits in `syncfs` for about 30 s, because no other call writes the inode of a symlink there.
# CONTROL=1 keeps the journal.
[ -n "${CONTROL:-}" ] || export EXT4_FEATURES=^has_journal
exec python3 "$(dirname "$0")/install_waits_for_other_writes.py"
