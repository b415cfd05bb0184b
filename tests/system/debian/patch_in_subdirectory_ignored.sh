#!/bin/bash
# Promise: D2 (`publish` fails for "a patch that was added, changed or removed since the last import").
# Trigger: the import's output directory is collection/vendor. The maintainer adds vendor/patches/demo.patch, forgets to import
# again, and publishes `collection`, which loads the recipes below it.
# Expected: `publish` fails, or publishes the patch.
# Got: it publishes the unpatched source without a message.
# CONTROL=1 imports into `collection` itself.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
upload_source main demo
sign_suite main
output_directory=collection/vendor
! is_control || output_directory=collection
hearth -q import debian --suite main --mirror "$mirror_url" --keyring keyring.gpg --output-directory $output_directory demo >/dev/null || report_setup_error "import failed"
unpack_source archive/pool/main/demo_1.0-1.dsc
echo fixed >b/files/tool/content
mkdir $output_directory/patches
diff -ruNa a b >$output_directory/patches/demo.patch
hearth publish collection --channel staging --wait --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  2) report_pass "publish refused: $(head -n 1 publish.log)" ;;
  *) report_setup_error "publish failed: $(tail -n 1 publish.log)" ;;
esac
version=$(hearth --json info demo | jq -er .version) || report_setup_error "info failed"
[[ $version == *+patch* ]] || report_failure "publish exited 0, and the channel has the unpatched demo $version"
report_pass "the channel has demo $version"
