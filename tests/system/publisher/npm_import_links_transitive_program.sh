#!/bin/bash
# CI: skipped, it needs a package registry
# Needs: host network
# Needs: disk
# Report: npm/cli#9868, nix-community/dream2nix#221.
# Promise: an imported npm package has "the programs of the direct dependencies in `bin`" (docs/importing.md).
# Trigger: a dependency of `tool`, whose name sorts first, also has a program named `tool`.
# Expected: bin/tool is the program of `tool`, as after `npm install --global tool`.
# Got: the build exits 0, and bin/tool is the dependency's program.
# CONTROL=1 gives the dependency's program another name.
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2
mkdir registry
python3 -u -m http.server --bind 127.0.0.1 --directory registry 0 >registry.log 2>&1 &
EXTRA_PIDS+=($!)
for _ in $(seq 300); do registry_url=$(grep -om1 'http://[0-9.:]*' registry.log) && break; sleep 0.1; done
[ -n "$registry_url" ] || fail_setup "the registry did not start"
export npm_config_registry=$registry_url/ npm_config_cache=$WORK/npm-cache npm_config_update_notifier=false npm_config_audit=false
export npm_config_omit_lockfile_registry_resolved=false
# Usage: publish_node_package NAME FIELDS_JSON [SHEBANG] [TARBALL_NAME]. Its index.js prints NAME.
publish_node_package() {
  local tree=trees/$1/package tarball_path=$1/-/${4:-$1-1.0.0.tgz}
  mkdir -p "$tree" "registry/$1/-"
  jq --arg name "$1" '{name: $name, version: "1.0.0"} + .' <<<"$2" >"$tree/package.json"
  printf '%s\nconsole.log("%s");\n' "${3:-#!/usr/bin/env node}" "$1" >"$tree/index.js"
  tar -czf "registry/$tarball_path" -C "trees/$1" package
  jq --arg tarball "$registry_url/$tarball_path" --arg integrity "sha512-$(openssl dgst -sha512 -binary "registry/$tarball_path" | base64 -w0)" \
    '{name, "dist-tags": {latest: .version}, versions: {(.version): (. + {dist: {$tarball, $integrity}})}}' "$tree/package.json" >"registry/$1/index.html"
}
# Requires that npm itself installs a working `tool`.
check_npm_installation() {
  npm install --global --prefix "$WORK/global" tool >npm.log 2>&1 && [ "$(global/bin/tool)" = tool ] || fail_setup "npm: $(tail -n 3 npm.log | tr '\n' ' ')"
}

program_name=$(is_control && echo other || echo tool)
publish_node_package legacy "{\"bin\": {\"$program_name\": \"index.js\"}}"
publish_node_package tool '{"bin": {"tool": "index.js"}, "dependencies": {"legacy": "1"}}'
check_npm_installation
run_setup_command import npm tool --output-directory "$COLLECTION"
run_setup_command build "$COLLECTION" node-runtime
hearth --json build "$COLLECTION" tool >build.json 2>build.log ||
  report_bug "npm installs the package, and its build fails: $(grep -m1 'error path\|sed:' build.log)"
output_directory=$(jq -r '.[0].path' build.json)
[ "$(node "$output_directory/bin/tool")" = tool ] || report_bug "bin/tool is $(realpath --relative-to "$output_directory" "$output_directory/bin/tool")"
report_pass "bin/tool is the program of the direct dependency"
