#!/bin/bash
# CI: skipped, it is slow
# X7, X8, B4 (docs/recipes.md: a build has "up to 128 pseudo-terminals"; a failure that every machine finds is signed).
# Trigger: a test opens pseudo-terminals until that fails, or leaks more than 128, and tolerates the error. The sandbox's own limit
# returns ENOSPC, which the supervisor takes for a full disk.
# Expected: the package is accepted, and the builders keep their cached inputs. Got: every run is void with "ran out of disk space", and
# each one makes its builder delete all unused inputs. CONTROL=1 opens 100.
. "$(dirname "$0")/../lib/sandbox_programs.sh"
count=200; is_control && count=100
write_root_package cat
compile_with_headers open_terminals <<SOURCE
int main(void) { for (int index = 0; index < $count && posix_openpt(O_RDWR) >= 0; index++) continue; printf("ok"); }
SOURCE
write_source_file library/data 'an unrelated input'; write_import_recipe library 1
for index in 1 2 3 4 5; do write_recipe "user$index" 'build_dependencies = ["library"]' <<<'cat /pkg/library/data >$out/result'; done
count_cached_copies() { grep -rlx 'an unrelated input' "$NET"/nodes/builder-*/data/inputs | wc -l; }
start_network
publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
sleep 2; copy_count=$(count_cached_copies)
write_recipe terminals <<<'open_terminals >$out/result'
PUBLISH_TIMEOUT=40 publish_collection
grep -h 'disk space' "$NET"/nodes/builder-*/node.log | tail -1
report_comparison "cached copies of an unrelated input, and the result" "$copy_count ok" "$(count_cached_copies) $(install_result terminals | cut -c1-160)"
