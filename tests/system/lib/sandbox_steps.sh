# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/sandbox.sh"
# Builds a recipe that runs the command $1 between the host's commands $2 and $3, and prints the result: `succeeded`, `failed` or the
# error. Other arguments go to `hearth build`.
build_during_fault() {
  local directory
  write_recipe steps <<<"mkfifo input resume output; read _ <input; result=succeeded; $1 || result=failed; echo >output; read _ <resume; echo \$result >\$out/result"
  build_result steps "${@:4}" &
  local build_pid=$!
  for _ in $(seq 1200); do
    directory=$(find "$HEARTH_HOME" -type p -name output -printf %h 2>/dev/null); [ -z "$directory" ] || break; sleep 0.05
  done
  [ -n "$directory" ] || fail_setup "no build started"
  is_control || eval "$2"
  echo >"$directory/input" && read -r _ <"$directory/output" && { is_control || eval "$3"; } && echo >"$directory/resume" &
  local driver_pid=$!
  wait "$build_pid"
  kill "$driver_pid" 2>/dev/null
}
