#!/bin/bash
# CI: skipped, it is an open bug
# Open bug: intermittent, the first program takes about as long as the benchmark waits for it
# Promise: builders waste little of congested mirrors' links (docs/blobs.md, "Full links").
# Trigger: that of congested_mirrors_deliver_nothing.sh, with links that carry 22.5 kB/s in all.
# Expected: the rebuild ends, and the mirrors send less than 1.15 times the inputs.
# Got: all downloads advance equally, so no program is built before the benchmark reports a stall.
# CONTROL=1 has links of 450 kB/s.
# Tier: timed
MIRROR_MBIT_S=0.06 exec "$(dirname "$0")/congested_mirrors_deliver_nothing.sh"
