#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a server's main thread calls sleep(100), a second thread writes files, and the parent sends one SIGTERM, whose handler sets a flag.
# Expected: sleep returns and the server exits. Got: the sleep continues.
# CONTROL=1 omits the second thread.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_signals.sh"
check_servers_stop 'sleep(100)' ''
