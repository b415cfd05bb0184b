#!/bin/bash
# CI: required
# Trigger: a `path` source is a directory of a Mercurial checkout, with an ignored file and a tracked one that matches `.hgignore` too.
# Expected: `publish` names exactly the ignored file, and accepts the source once `exclude` lists it.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
run_hg() { hg --cwd "$COLLECTION" "$@" >"$WORK/hg.log" 2>&1 || fail_setup "hg $*"; }
start_network --operators 3
write_source_file tool/.env password; write_source_file tool/tracked.env text
printf 'syntax: glob\n*.env\n' >"$COLLECTION/.hgignore"
run_hg init; run_hg add sources/tool/tracked.env
write_import_recipe tool 1
run_publisher publish "$COLLECTION" --channel stable >"$WORK/publish.log" 2>&1 && report_bug "publish accepted the ignored file"
findings=$(grep '^  "' "$WORK/publish.log" | cut -d '"' -f 2 | xargs)
[ "$findings" = .env ] || report_bug "publish listed: $findings"
printf '%s\n' '[[package]]' "name = 'tool'" "import = { path = 'sources/tool', exclude = ['/.env'] }" >"$COLLECTION/tool.toml"
publish_collection stable
report_pass "only the tracked file was published"
