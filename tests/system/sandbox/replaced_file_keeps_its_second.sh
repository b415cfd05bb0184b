#!/bin/bash
# CI: required
# X5 (docs/sealing.md: an edit under `make -j` advances the time by "1 s if other content keeps the size"). Regression: 4ae497b passes.
# Trigger: a job of `make -j2` copies an old file with `cp -p`, dates it with `touch -m` and moves it over a file of equal size.
# Expected: the second changes, so that Python and rsync see the edit. Got: equal size and second. CONTROL=1 omits -m.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/sandbox_programs.sh"
option=-m; is_control && option=
write_root_package cp make mv stat touch
write_recipe times <<SCRIPT
echo 2 >template; touch -d @1600000000 template
printf 'all:\n\tcp -p template new; touch $option new; echo 1 >file; stat -c %%Y file >before; mv new file; stat -c %%Y file >after\n' >Makefile
make -j2; read before <before; read after <after; echo \$((after - before)) >\$out/result
SCRIPT
report_comparison "seconds by which the replaced file advances" 1 "$(build_result times)"
