#!/bin/bash
# CI: required
# Promise: R2: the check fails only if a path, a soname or an exported symbol disappears, or a test fails.
# Trigger: the library has a changed data file with the first 32 bytes of an ELF header, which `readelf` cannot parse.
# Expected: the check is accepted.
# CONTROL=1 changes the first byte of that file.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
write_tree() {
  write_source_file library/version "library-$1"
  { if is_control; then printf x; fi; head -c 32 "$(type -P cat)"; echo "$1"; } >"$COLLECTION/sources/library/header.bin"
  write_import_recipe library "$@"
}
write_root_package "${CHECK_PROGRAMS[@]}"
printf '%s\n' '[template.replacement]' 'root = "root"' 'script = ""' >"$COLLECTION/template.toml"
write_tree 1; write_program application library
start_channels
write_tree 2 'replaces.versions = ["1"]'; write_program application library "$UNBUILDABLE"
publish_fix staging
install_as_new_user application staging
[ "$ANSWER" = library-2 ] || report_bug "the check fails: $(run_publisher logs hearth-replacement --channel staging 2>&1 | tail -n 3)"
report_pass "the replacement is installed"
