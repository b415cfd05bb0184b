#!/bin/bash
# Promise: R2 (the check catches a fix that its dependents cannot load).
# Trigger: the fix swaps two fields of a structure that the library returns, and the recipe has no `replaces.tests`.
# Expected: the check fails, so the earlier program keeps its library and its answer.
# CONTROL=1 keeps the order of the fields.
. "$(dirname "$0")/../lib/fixes_replacements.sh"
# Writes version $1 of the library, whose structure has the fields $2. Further arguments are lines of the recipe.
write_shared_library() {
  mkdir -p "$COLLECTION/sources/library/lib"
  gcc -x c -g -shared -fPIC -Wl,-soname,libsize.so -o "$COLLECTION/sources/library/lib/libsize.so" - <<END || fail_setup "gcc"
struct size { int $2; };
struct size get_size(void) { return (struct size){.width = 1, .height = 1 + $1}; }
END
  write_import_recipe library "$1" "${@:3}"
}
# The arguments are lines of the recipe.
write_application() {
  write_command_recipe application 1 'cp -r /src/tree/* $out/' 'runtime_dependencies = ["library"]' "$@"
  echo 'sources.tree.path = "sources/application"' >>"$COLLECTION/application.toml"
}
write_root_package "${CHECK_PROGRAMS[@]}"
printf '%s\n' '[template.replacement]' 'root = "root"' 'script = ""' >"$COLLECTION/template.toml"
write_shared_library 1 'width, height'
mkdir -p "$COLLECTION/sources/application/bin"
gcc -x c -o "$COLLECTION/sources/application/bin/application" - -L"$COLLECTION/sources/library/lib" -lsize -Wl,-rpath,/pkg/library/lib <<END || fail_setup "gcc"
#include <stdio.h>
struct size { int width, height; } get_size(void);
int main(void) { printf("%d\n", get_size().width); }
END
write_application
start_channels
run_setup_command install application
[ "$(hearth run application)" = 1 ] || fail_setup "the application does not run"
fields='height, width'; is_control && fields='width, height'
write_shared_library 2 "$fields" 'replaces.versions = ["1"]'; write_application "$UNBUILDABLE"
run_publisher_setup publish "$COLLECTION" --channel staging
run_maintainer status hearth-replacement --channel staging --wait --timeout 120
wait_for_mirrors
run_maintainer promote staging stable; promote_status=$STATUS
wait_for_mirrors
run_client upgrade
answer=$(hearth run application 2>&1)
[ "$answer" = 1 ] || report_bug "promote exited $promote_status and upgrade $STATUS; the program then reads the width $answer instead of 1"
report_pass "promote exited $promote_status, and the program reads the width 1"
