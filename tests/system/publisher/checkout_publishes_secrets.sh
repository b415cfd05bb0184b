#!/bin/bash
# CI: required
# Report: NixOS/nix#5549.
# Trigger: `path` sources are a Git checkout with a submodule, and a linked worktree. Each has files that Git ignores.
# Expected: `publish` names exactly those and Git's own files. With `exclude`, users get the tracked files.
# CONTROL=1 skips the publication without `exclude`.
# shellcheck source=tests/system/lib/client.sh
. "$(dirname "$0")/../lib/client.sh"
export HOME=$WORK XDG_CONFIG_HOME=$WORK/config
run_git() { git -c user.name=test -c user.email=test@example.org -c protocol.file.allow=always "$@" >"$WORK/git.log" 2>&1 || fail_setup "git $*"; }
start_network --operators 3
tool=$COLLECTION/sources/tool
write_source_file tool/.gitignore $'.env\n*.gen'; write_source_file tool/tracked.gen text
run_git init "$WORK/library"; echo text >"$WORK/library/tracked.gen"
run_git -C "$WORK/library" add .; run_git -C "$WORK/library" commit -m initial
run_git init "$tool"; run_git -C "$tool" submodule add "$WORK/library" library
run_git -C "$tool" add --force .; run_git -C "$tool" commit -m initial
run_git -C "$tool" worktree add ../linked
echo info.secret >>"$tool/.git/info/exclude"
mkdir -p "$XDG_CONFIG_HOME/git"; echo global.secret >"$XDG_CONFIG_HOME/git/ignore"
echo local.secret >"$WORK/ignore"; run_git -C "$tool/library" config core.excludesFile "$WORK/ignore"
for path in {tool,linked}/{.env,info.secret,global.secret} tool/library/local.secret; do write_source_file "$path" password; done
declare -A expected_findings=(
  [tool]=".env .git global.secret info.secret library/.git library/local.secret" [linked]=".env .git global.secret info.secret"
)
declare -A expected_files=([tool]=".gitignore .gitmodules library/tracked.gen tracked.gen" [linked]=".gitignore .gitmodules tracked.gen")
for name in tool linked; do
  if ! is_control; then
    write_import_recipe $name 1
    run_publisher publish "$COLLECTION" --channel stable >"$WORK/publish.log" 2>&1 && report_bug "publish accepted $name"
    findings=$(grep '^  "' "$WORK/publish.log" | cut -d '"' -f 2 | LC_ALL=C sort | xargs)
    [ "$findings" = "${expected_findings[$name]}" ] || report_bug "publish of $name listed: $findings"
  fi
  printf '%s\n' '[[package]]' "name = '$name'" "import = { path = 'sources/$name', exclude = ['.git', '.env', '*.secret'] }" >"$COLLECTION/$name.toml"
  publish_collection stable
  run_setup_command install $name
  files=$(find "$HEARTH_HOME/data/profiles/default/current/pkg/$name/" -type f -printf '%P\n' | LC_ALL=C sort | xargs)
  [ "$files" = "${expected_files[$name]}" ] || report_bug "$name has the files: $files"
done
report_pass "only the tracked files were published"
