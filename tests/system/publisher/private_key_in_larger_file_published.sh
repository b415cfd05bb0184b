#!/bin/bash
# Promise: U7, a source path "holding a private key" is refused.
# Trigger: a source directory has a hidden `.env` file of about 400 bytes, one line of which is the publisher's private key.
# Expected: `publish` refuses the source.
# Got: it is published permanently, and any client reads the publisher's key from the installed package.
# CONTROL=1 writes the same file without the other lines, which keeps it under 256 bytes.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
mkdir -p collection/sources/scripts
echo 'echo release' >collection/sources/scripts/release.sh
echo "HEARTH_PUBLISHER_KEY=$(cat "$HEARTH_PUBLISHER_KEY_FILE")" >collection/sources/scripts/.env
is_control || printf 'RELEASE_SETTING_%s=https://downloads.example.org/releases\n' 1 2 3 4 5 >>collection/sources/scripts/.env
printf '[[package]]\nname = "scripts"\nversion = "1"\nimport.path = "sources/scripts"\n' >collection/scripts.toml
hearth -q publish collection --channel staging --wait --timeout 100 >publish.log 2>&1
case $? in
  0) ;;
  2 | 3) report_pass "publish refused: $(head -n 1 publish.log | sed "s|$work_directory/||g")" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
hearth -q install scripts >/dev/null || report_setup_error "install failed"
! grep -rqF "$(cat "$HEARTH_PUBLISHER_KEY_FILE")" "$HEARTH_HOME" || report_failure "publish exited 0, and the installed package has the publisher's private key"
report_pass "the installed package has no private key"
