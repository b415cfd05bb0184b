#!/bin/bash
# CI: required
# Promise: X4, X5. Trigger: a script checks for a background job's file, reads the job's message from a pipe, runs `sleep 2`
# and reads the file. Expected: the sleep reaches later dates and file times whether the job was fast or slow.
# Seen: after a slow job, the failed lookup makes the sleep count as polling. CONTROL=1 makes the job fast in every build.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_polling.sh"
compare_job_speeds 'echo >result; until [ -p reply ]; do :; done; echo >reply' \
  'mkfifo reply; [ -f result ] || :; read -r line <reply; sleep 2; cat result'
