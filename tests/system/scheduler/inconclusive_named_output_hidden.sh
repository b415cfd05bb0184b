#!/bin/bash
# Promises: A6 (`disputes` lists blockers first), B2 ("disagreements stay visible"), U9.
# Trigger: a library has a reproducible `out` and a nondeterministic `dev`, which ends `inconclusive` because
#   the target policy lets two of the three operators collude. An application needs `library:dev`.
# Expected: `status` and `disputes` name the library that blocks the application.
# Got: `status` shows the library as installable and lists no blocker, and `disputes` prints "No package ... is disputed,
#   inconclusive or failed".
# CONTROL=1 makes `out` nondeterministic too.
. "$(dirname "$0")/../lib/scheduler.sh"
start_network --operators 3
hearth network show | sed 's/^max_colluding_fraction = .*/max_colluding_fraction = 0.5/' >"$WORK/charter.toml"
hearth -q network propose "$WORK/charter.toml" --output "$WORK/proposal.json" >/dev/null || fail_setup "network propose"
submit_proposal
write_root_package "$WORK/collection" mkdir; write_random_program "$WORK/collection"
out_command='echo 1'; is_control && out_command=/src/rdrand
for index in $(seq 2); do
  write_package "$WORK/collection" "library-$index" 1 'outputs = { dev = ["include"] }' \
    "command = { root = \"root\", sources.rdrand.path = \"sources/rdrand\", script = \"mkdir \$out/include; $out_command >\$out/file; /src/rdrand >\$out/include/file\" }"
  write_package "$WORK/collection" "application-$index" 1 "build_dependencies = [\"library-$index:dev\"]" \
    'synthetic = { cpu_ms = 0, output_bytes = 100, embedded_dependencies = [] }'
done
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 180 >/dev/null || fail_setup "the release was not built"
for index in $(seq 2); do
  has_package_status staging "application-$index" blocked && ! has_package_status staging "library-$index" failed && selected=$index && break
done
[ -n "${selected:-}" ] || fail_setup "no output is inconclusive"
find "$WORK/collection" -maxdepth 1 -name '*-*.toml' ! -name "*-$selected.toml" -delete
hearth -q publish "$WORK/collection" --channel staging --wait --timeout 60 || fail_setup "release 2 was not built"
hearth -q install "application-$selected" --channel staging; hearth disputes --channel staging
blocker_count=$(hearth --json status --channel staging | jq '.blockers | length')
dispute_count=$(hearth --json disputes --channel staging | jq '.disputes | length')
echo "application-$selected is blocked; status lists $blocker_count blockers, and disputes lists $dispute_count packages"
[ "$blocker_count" -gt 0 ] && [ "$dispute_count" -gt 0 ] || exit 1
