#!/bin/bash
# CI: required
# Promise: X4, X5. Trigger: a child process polls for a background job's file. The script then runs `sleep 2` and reads the file.
# Expected: that sleep reaches later dates and file times whether the job was fast or slow.
# Seen: it counts as polling if the child's loop has slept. CONTROL=1 makes the job fast in every build.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_polling.sh"
compare_job_speeds 'echo >result' 'sh -c "until [ -f result ]; do sleep 0.1; done"; sleep 2; cat result'
