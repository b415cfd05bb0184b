#!/bin/bash
# CI: skipped, it is an open bug
# Promise M17: on a full link, installs go before builders (docs/blobs.md, "Full links").
# Trigger: that of full_link_starves_installs.py, with nginx and its default buffering between the mirror and the full link.
# Expected: an install of 2 MB takes under 30 s.
# Got: the mirror cannot see the full link, so the install shares it equally with 200 builders.
# CONTROL=1 has 2 builders.
# Tier: timed
BUFFERING_PROXY=1 exec "$(dirname "$0")/full_link_starves_installs.py"
