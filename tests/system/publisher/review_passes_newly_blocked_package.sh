#!/bin/bash
# CI: required
# Promise: U5, `review` "exits 3 if a package newly fails".
# Trigger: `application` is installable, and `broken` has failed in the channel. A change makes `application` depend on `broken`.
# Expected: exit status 3, because the changed package can no longer be built.
# Got: exit status 0, and after the publication `application` is not installable.
# CONTROL=1 makes the script of `application` fail instead.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
write_root_package
# Usage: write_recipe NAME SCRIPT [TOML_LINE]
write_recipe() { printf '[[package]]\nname = "%s"\nversion = "1"\ncommand = { root = "root", script = "%s" }\n%s\n' "$1" "$2" "${3:-}" >"collection/$1.toml"; }
write_recipe broken 'exit 1'
write_recipe application 'echo 1 >$out/file'
hearth -q publish collection --channel staging --wait --timeout 100 >/dev/null || report_setup_error "publish failed"
if is_control; then write_recipe application 'exit 1'; else write_recipe application 'echo 1 >$out/file' 'build_dependencies = ["broken"]'; fi
hearth -q review collection --channel staging >review.log 2>/dev/null
review_status=$?
[ $review_status != 0 ] || report_failure "review exited 0: $(grep -E '^(Still|Skipped)' review.log | paste -sd';')"
[ $review_status = 3 ] || report_setup_error "review exited $review_status"
report_pass "review exited 3"
