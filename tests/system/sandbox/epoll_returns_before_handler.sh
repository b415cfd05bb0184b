#!/bin/bash
# X4 ("A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a server's main thread runs `while (!is_stopping) epoll_wait(...)`, and a second thread writes files. The parent sends one
# SIGTERM, whose handler takes 10 ms and then sets the flag.
# Expected: the server exits. Got: epoll_wait fails with EINTR before the handler has set the flag, and the next wait never returns.
# CONTROL=1 omits the second thread.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_signals.sh"
check_servers_stop 'epoll_wait(epoll, &event, 1, -1)' 'usleep(10000)'
