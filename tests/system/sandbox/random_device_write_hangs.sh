#!/bin/bash
# X4 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a build writes 1 MB to /dev/urandom, as a script that seeds the pool does. Nothing reads the socket that replaces the device.
# Expected: the build ends. Got: it blocks; the case stops it after 15 s. CONTROL=1 writes 512 bytes.
. "$(dirname "$0")/../lib/sandbox.sh"
byte_count=1000000; is_control && byte_count=512
write_root_package head
write_recipe seed <<<"head -c $byte_count /dev/zero >/dev/urandom; echo ok >\$out/result"
report_comparison "result of the sealed build within 15 s" ok "$(BUILD_TIMEOUT=15 build_result seed)"
