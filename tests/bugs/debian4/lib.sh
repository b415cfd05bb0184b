# shellcheck shell=bash source=/dev/null
. "$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")/../debian3/lib.sh"
