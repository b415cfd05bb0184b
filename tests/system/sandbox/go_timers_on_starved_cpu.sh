#!/bin/bash
# CI: skipped, slow
# X4, X5. Trigger: the build of sandbox/go_timers_advance_clock.sh shares one CPU with twelve busy processes.
# Expected: the same logical durations. Before 0c4254b8, a tick of 200 ms counted as 400 ms in up to a quarter of the runs.
# The busy processes start with `hearth`, so that their 60 s do not elapse while the programs compile.
wrapper_directory=$(mktemp -d)
trap 'rm -r "$wrapper_directory"' EXIT
cat >"$wrapper_directory/hearth" <<'END'
#!/bin/bash
cpu=$(taskset -pc $$ | grep -oE '[0-9]+$')
taskset -pc "$cpu" $$ >/dev/null
for _ in {1..12}; do timeout 60 sh -c 'while :; do :; done' & done
trap 'jobs -p | xargs -r kill 2>/dev/null' EXIT
PATH=${PATH#*:} nice hearth "$@"
END
chmod +x "$wrapper_directory/hearth"
PATH=$wrapper_directory:$PATH "$(dirname "$0")/go_timers_advance_clock.sh"
