#!/usr/bin/env bash
# Needs: host network
# Checks that probes in five languages print the same values in the sealed profile, across runs,
# users and directories, and different values in the isolated profile. Needs root.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"
cd "$(dirname "$0")/../.."

work_directory=$(mktemp -d)
memory_directory=$(mktemp -d -p /dev/shm)
trap 'rm -rf "$work_directory" "$memory_directory"' EXIT
chmod 755 "$work_directory"
collection=$work_directory/collection
examples/probes/prepare.sh "$collection"
install "$HEARTH" "$work_directory/hearth"

# Builds every probe twice under the home directory $1, through the command prefix that follows.
list_sealed_outputs() {
  "${@:2}" "$work_directory/hearth" --home "$1" build "$collection" --check --quiet --json |
    tee "$work_directory/report.json" | jq -r '.[] | "\(.name) \(.output.id)"' ||
    { cat "$work_directory/report.json" >&2; exit 1; }
}

list_sealed_outputs "$work_directory/root" env >"$work_directory/expected"
# Another user, with other groups, limits and processors, and a home on tmpfs if that is executable.
other_home=$memory_directory
if findmnt --noheadings --output OPTIONS --target /dev/shm | grep -q noexec; then
  other_home=$work_directory/other
fi
install -d -o 12345 "$other_home"
(
  umask 077
  list_sealed_outputs "$other_home" taskset 1 prlimit --nproc=5000 --memlock=0 \
    setpriv --reuid 12345 --regid 12345 --groups 5,6
) | diff "$work_directory/expected" -

HEARTH=$HEARTH HEARTH_HOME=$work_directory/root examples/compare-speeds.sh "$collection" probe-polling

status=0
"$HEARTH" --home "$work_directory/root" build "$collection" --check --isolated --quiet --json \
  >"$work_directory/isolated.json" || status=$?
differing=$(jq -r '[.[] | select(.difference) | .name] | sort | join(" ")' "$work_directory/isolated.json")
expected="probe-c-dynamic probe-c-static probe-go probe-polling probe-python probe-rust probe-shell"
if [ "$status $differing" != "3 $expected" ]; then
  report_failure "isolated: expected status 3 and differences in $expected; got $status and $differing"
fi

# The limit is that of a new user namespace, so the machine's own setting does not change.
message=$(unshare --user --map-root-user sh -c 'echo 0 >/proc/sys/user/max_user_namespaces && exec "$@"' sh \
  "$HEARTH" --home "$work_directory/root" build "$collection" probe-shell --rebuild 2>&1) || true
if [[ $message != *"cannot create namespaces"*user.max_user_namespaces* ]]; then
  report_failure "expected a refusal that names user.max_user_namespaces, got: $message"
fi
echo "the probes repeat when sealed, and differ when isolated"
