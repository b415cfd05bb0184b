#!/bin/bash
# X7 (a run over a limit is ended), X2 ("Its processes end with it").
# Trigger: a build reads its own log pipe (`cat /dev/stderr`). It takes the bytes between the builder's `poll` and its blocking `read`,
# after which the builder checks neither `timeout_seconds` nor cancellation.
# Expected: each build with `timeout_seconds = 3` ends after about 3 s. Got: it still runs after 12 s. CONTROL=1 has no reader.
. "$(dirname "$0")/../lib/sandbox.sh"
reader='cat /dev/stderr >/dev/null &'; is_control && reader=
write_root_package cat sleep
echo 'timeout_seconds = 3' >"$WORK/limits.toml"
write_recipe reader <<<"$reader sleep 0.3; for index in 1 2 3 4 5 6 7 8; do echo line; sleep 0.01; done; sleep 600"
for attempt in $(seq 30); do
  result=$(BUILD_TIMEOUT=12 build_result reader --limits-file "$WORK/limits.toml")
  [[ $result != "build exit status 137"* ]] || { echo "attempt $attempt: a build with timeout_seconds = 3 still ran after 12 s"; exit 1; }
done
echo "every build ended at its limit: $result"
