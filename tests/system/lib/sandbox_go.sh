# shellcheck shell=bash
# Shared set-up of the Go cases. They need Go 1.19 or later in PATH, such as Debian's `golang-go`.
# shellcheck source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/sandbox.sh"
type -P go >/dev/null || fail_setup "go is not installed"
# Compiles the Go source on stdin to the static program /bin/$1 of the root. Other arguments go to `go build`.
compile_go_program() {
  cat >"$WORK/$1.go"
  GOCACHE=$WORK/go-cache GOPATH=$WORK/go CGO_ENABLED=0 GOMAXPROCS=2 go build "${@:2}" -o "$ROOT/bin/$1" "$WORK/$1.go" ||
    fail_setup "cannot compile $1"
}
# Builds the package $1 $2 times, and sets RESULTS to the distinct results, one a line.
collect_results() {
  RESULTS=$(for _ in $(seq "$2"); do build_result "$1"; done | sort -u)
  [[ -n $RESULTS && $RESULTS != *"build exit status"* ]] || fail_setup "$RESULTS"
}
