# shellcheck shell=bash disable=SC1091
# Loads the client's libraries. Exit statuses: 0 passed, 1 the bug exists, 2 set-up error.
. "$(dirname "${BASH_SOURCE[0]}")/../client4/lib.sh"
