#!/bin/bash
# CI: required
# Promise: U17; docs/sources.md: the patterns of `exclude` "have the syntax of `.gitignore`", in which braces are literal.
# Trigger: `exclude` names a file below the directory `{{cookiecutter.project}}`, as a Cookiecutter template has.
# Expected: the excluded file is not published, or the pattern is refused.
# CONTROL=1 names the directory without braces.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
start_network --operators 3
directory='{{cookiecutter.project}}'
is_control && directory=project
write_source_file "template/$directory/README" text
write_source_file "template/$directory/.env" TOKEN=private
git init -q "$WORK/reference" && echo "/$directory/.env" >"$WORK/reference/.gitignore"
git -C "$WORK/reference" check-ignore -q "$directory/.env" || fail_setup "Git does not match the pattern"
printf '[[package]]\nname = "template"\nversion = "1"\nimport = { path = "sources/template", exclude = ["/%s/.env"] }\n' "$directory" >"$COLLECTION/template.toml"
if ! run_publisher publish "$COLLECTION" --channel stable --wait --timeout 120 >"$WORK/publish.log" 2>&1; then
  grep -q 'invalid pattern' "$WORK/publish.log" || fail_setup "publish: $(cat "$WORK/publish.log")"
  report_pass "publish refused the pattern"
fi
run_setup_command install template
hearth shell test -f "/pkg/template/$directory/README" || fail_setup "the package lacks README"
hearth shell test -e "/pkg/template/$directory/.env" && report_bug "publish exited 0, and a client reads the excluded $directory/.env"
report_pass "the excluded $directory/.env is not published"
