#!/bin/bash
# Promise: D2, "A patch is applied completely or a command fails."
# Trigger: a patch adds the binary `tool-plugins` to debian/control, moves a file of `tool` there, and makes `tool` recommend it.
# Expected: the channel offers tool-plugins, or a command or the build fails.
# Got: every command succeeds, the built tool-plugins .deb is discarded, and after an upgrade no package has the file.
# CONTROL=1 patches the file in `tool` instead.
. "$(dirname "$0")/../lib/debian.sh"
start_devnet
create_archive
create_source demo 1.0-1 'tool\nArchitecture: any'
echo plugin >sources/demo/files/tool/plugin
upload_source main demo
sign_suite main
unpack_source archive/pool/main/demo_1.0-1.dsc
echo patched >>b/files/tool/plugin
if ! is_control; then
  printf 'Recommends: tool-plugins\n\nPackage: tool-plugins\nArchitecture: any\nDescription: plugins\n' >>b/debian/control
  mkdir b/files/tool-plugins
  mv b/files/tool/plugin b/files/tool-plugins/
fi
write_patch demo
run_import demo || report_pass "the import refused the patch"
hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
case $? in
  0) ;;
  3) report_pass "the build failed: $(hearth -q logs demo --channel staging | tail -n 2 | paste -sd' ')" ;;
  *) report_setup_error "publish failed: $(cat publish.log)" ;;
esac
create_apt_root
update_apt_lists
install_packages --install-recommends tool
[ -n "$(find "$apt_root/usr/share" -name plugin)" ] ||
  report_failure "every command succeeded; the channel offers tool $(get_offered_version tool) without the file, and no tool-plugins"
report_pass "the file is installed"
