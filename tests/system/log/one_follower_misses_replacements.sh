#!/usr/bin/env bash
# The case of missed_replacement_blocks_election.py in which the replacements succeed. That script states the promise.
FAULT=one_follower exec "$(dirname "$0")/missed_replacement_blocks_election.py"
