#!/bin/bash
# CI: skipped, it needs a released binary
# docs/sandbox.md#versions (versions 2 to 4 keep their behavior, so that old actions rebuild to the same bytes), B4.
# Trigger: a test suite checks that `io_setup` refuses 2,097,152 events, which the default `fs.aio-max-nr` (65,536) does on an idle host.
# a58d3112 builds the package. Expected: `hearth challenge` confirms it. Got: exit status 1, because each run now counts as disturbed.
# CONTROL=1 asks for one event.
. "$(dirname "$0")/../lib/sandbox.sh"
CURRENT_HEARTH=$(type -P hearth)
mkdir "$WORK/released" && ln -s "$HEARTH_A58D3112" "$WORK/released/hearth" && PATH=$WORK/released:$PATH
write_root_package cat
event_count=2097152; is_control && event_count=1
compile_program probe -DEVENT_COUNT=$event_count <<'C'
#include <sys/syscall.h>
#include <unistd.h>
int main(void) { unsigned long context = 0; syscall(SYS_io_setup, EVENT_COUNT, &context); return 0; }
C
write_recipe tested <<<'probe && echo built >$out/result'
start_network
publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
output=$("$CURRENT_HEARTH" -q challenge tested 2>&1) || report_bug "challenge exits $?: $(tail -1 <<<"$output")"
report_pass "$output"
