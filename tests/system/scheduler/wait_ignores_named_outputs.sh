#!/bin/bash
# Promises: U3 (`--wait` exits 0 once every package has a result), U4 (`promote` refuses a package that is still being built).
# Trigger: version 2 of a library has a reproducible `out`, and an output `dev` that agrees only at the serial level, which
#   takes 25 s. CI runs `publish --wait --strict && promote`.
# Expected: `library:dev`, which was installable on `stable`, still is after both commands have exited with status 0.
# Got: both succeed while the serial round is in progress, and `install library:dev` from `stable` is refused.
# CONTROL=1 makes `out` differ instead of `dev`.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network
write_root_package "$WORK/collection" sleep mkdir; write_random_program "$WORK/collection"
write_library() {
  write_package "$WORK/collection" library "$1" 'outputs = { dev = ["include"] }' \
    "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"mkdir \$out/include; echo $1 >\$out/file; echo $1 >\$out/include/file; $2\" }"
}
write_library 1 :
hearth -q publish "$WORK/collection" --channel stable --wait --timeout 60 >/dev/null || fail_setup "version 1 was not built"
hearth -q install library:dev --profile before >/dev/null || fail_setup "library:dev 1 is not installable"
path=include/file; is_control && path=file
write_library 2 "if [ \$JOBS = 1 ]; then sleep 25; else /src/rdrand >\$out/$path; fi"
SECONDS=0; hearth -q publish "$WORK/collection" --channel staging --wait --strict --timeout 120 || fail_setup "version 2 was not built"
duration=$SECONDS
hearth promote staging stable || { echo "promote refused the unfinished release after $duration s"; exit 0; }
hearth status; sleep 1
hearth -q install library:dev --profile after; install_status=$?
echo "publish --wait --strict and promote succeeded after $duration s; install library:dev from stable: exit status $install_status"
[ "$install_status" = 0 ] || exit 1
