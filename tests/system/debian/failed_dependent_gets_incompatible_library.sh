#!/bin/bash
# Promise: D4 (for a failed `.deb`, apt gets the newest earlier accepted build).
# Trigger: that of dependent_misses_library_fallback. In release 3, `application` fails to build against the library.
# Expected: a machine with release 1 gets the library and `application` of release 2.
# Seen: it keeps `application` of release 1, beside the library of release 3.
# CONTROL=1 omits releases 3 and 4.
# CI: skipped, slow
EXPECTED_UPGRADE_STATE='patched 1.0-1+~r2' exec "$(dirname "$0")/dependent_misses_library_fallback.sh"
