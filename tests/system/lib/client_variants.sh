# shellcheck shell=bash disable=SC1091,SC2016
# Extends the client's library. Exit statuses: 0 passed, 1 the bug exists, 2 set-up error.
. "$(dirname "${BASH_SOURCE[0]}")/client.sh"
# Writes `lib`, whose `dev` is local and whose `out` is accepted. Builds after $DIVERGENCE_TIME give another `out`, which
# stands for a client machine that differs from the builders. With CONTROL=1, every build reproduces `out`.
write_divergent_library() {
  DIVERGENCE_TIME=$(($(date +%s) + 20))
  local content=different
  is_control && content=usual
  write_root_package date
  write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi
if [ $(date +%s) -ge '$DIVERGENCE_TIME' ]; then echo '$content'; else echo usual; fi >$out/data' \
    'skip_serial = true' 'outputs = { dev = ["include"] }'
  use_isolated_profile lib
  # A local package that needs both outputs, only to build.
  write_command_recipe tool 1 'cp /pkg/lib/include/abi $out/abi' 'build_dependencies = ["lib", "lib:dev"]'
}
wait_until_divergence() {
  [ "$(date +%s)" -lt "$DIVERGENCE_TIME" ] || fail_setup "the release took too long"
  while [ "$(date +%s)" -le "$DIVERGENCE_TIME" ]; do sleep 0.5; done
}
