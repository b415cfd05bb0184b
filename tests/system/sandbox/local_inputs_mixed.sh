#!/bin/bash
# X9 ("The cache's state never changes what a build sees. A damaged cached tree is fetched or built again"), S8.
# Trigger: `base` is Local, and so is `wrapper`, which records the id of the `base` that it was built against, as an OCaml or Haskell
# library does. The builders have cached both. Then they evict `base` to make room for another local input (TRIGGER=damage modifies the
# cached file instead). For the next dependent they build `base` again, and mount it beside the old `wrapper`.
# Expected: `second` sees a consistent pair and is accepted, as `first` was. Got: the builders sign failures, and `second` is `failed`.
# CONTROL=1 keeps the default cache size.
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package cat od head
write_random_recipe() { write_recipe "$1" 'skip_serial = true' 'profile = "isolated"' <<<'od -An -N8 -tx8 /dev/urandom >$out/id; head -c 3000000 /dev/zero >$out/data'; }
write_dependent() {
  write_recipe "$1" 'build_dependencies = ["wrapper"]' <<'SCRIPT'
[ "$(cat /pkg/base/id)" = "$(cat /pkg/wrapper/base-id)" ] || { echo "inconsistent assumptions over base"; exit 1; }
echo ok >$out/result
SCRIPT
}
write_random_recipe base
write_recipe wrapper $'skip_serial = true\nruntime_dependencies = ["base"]' <<<'cat /pkg/base/id >$out/base-id'
write_dependent first
start_network
if [ "${TRIGGER:-eviction}" = eviction ] && ! is_control; then
  for index in 0 1 2 3 4; do
    stop_node builder $index; sed -i -e '/^max_cache_bytes/d' -e '1i max_cache_bytes = 20000000' "$NET/nodes/builder-$index/config.toml"; start_node builder $index
  done
fi
publish_collection; [ "$(install_result first)" = ok ] || fail_setup "first is not installable: $(tail -1 "$WORK/publish.log")"
if [ "${TRIGGER:-eviction}" = damage ]; then
  is_control || for path in "$NET"/nodes/builder-*/data/derived/*/trees/out/data; do echo damage >>"$path"; done
else
  write_random_recipe other
  for index in 1 2 3 4 5 6; do write_recipe "user$index" 'build_dependencies = ["other"]' <<<'echo ok >$out/result'; done
  publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
fi
write_dependent second; publish_collection
result=$(install_result second); hearth -q logs second 2>&1 | tail -3
report_comparison "signed failures of second, and its result" "0 ok" "$(count_signed_failures second) $result"
