# shellcheck shell=bash
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "${BASH_SOURCE[0]}")/sandbox_programs.sh"
# Compiles the C source on stdin, and exits 0 if it prints the same in a sealed build as on the host. $1 describes its output.
compare_with_host() {
  local expected actual
  write_root_package
  compile_with_headers program
  expected=$("$ROOT/bin/program") || fail_setup "the program fails outside the sandbox"
  write_recipe package <<<'program >$out/result'
  actual=$(build_result package)
  [[ $actual != "build exit status"* ]] || fail_setup "$actual"
  report_comparison "$1" "$expected" "$actual"
}
