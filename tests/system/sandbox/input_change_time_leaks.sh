#!/bin/bash
# X9 ("The cache's state never changes what a build sees"), X4, X11.
# Trigger: `seal.epoch` is later than the time at which the machine cached an input, and the build stores that input in a pax archive,
# which holds change times. Expected: one output with a warm and with a cold cache. Got: the warm cache shows the real time at which
# the input was unpacked. CONTROL=1 keeps the default epoch.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package tar grep
write_recipe earlier <<<'echo ok >$out/result'
[ "$(build_result earlier)" = ok ] || fail_setup "the first build failed"
sleep 3; epoch="seal.epoch = $(($(date +%s) - 1))"; is_control && epoch=
write_recipe bundle '' "$epoch" <<'SCRIPT'
tar --format=pax -C /bin -cf $out/bundle.tar sh
grep -ao 'ctime=[0-9.]*' $out/bundle.tar >$out/result
SCRIPT
report_comparison "result with a cold cache (expected) and a warm cache (got)" "$(HEARTH_HOME=$WORK/cold build_result bundle)" "$(build_result bundle)"
