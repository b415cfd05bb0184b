#!/bin/bash
# X7. Trigger: the disk fails a read through the mapping of a file that the process has removed and closed.
# Expected: the run is void. Got: an output. CONTROL=1 leaves the file intact.
exec "$(dirname "$0")/failed_read_is_signed.sh" 'map data <data'
