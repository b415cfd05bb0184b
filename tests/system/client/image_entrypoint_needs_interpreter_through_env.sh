#!/bin/bash
# CI: required
# Promise: I12; docs/images.md: "the export fails if the entrypoint needs an interpreter outside the closure".
# Trigger: the entrypoint starts with `#!/pkg/utilities/bin/env sh`. The closure has `env` and no `sh`, so `hearth run` uses the host's.
# Expected: the export fails, or the entrypoint starts in the image.
# CONTROL=1 adds `sh` to the closure.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2
echo 'int execvp(char *, char **); int main(int count, char **arguments) { execvp(arguments[1], arguments + 1); return 127; }' >env.c
mkdir -p "$COLLECTION/sources/utilities/bin"
cc -w -static env.c -o "$COLLECTION/sources/utilities/bin/env" || fail_setup "cc -static"
is_control && cp "$(type -P busybox)" "$COLLECTION/sources/utilities/bin/sh"
write_import_recipe utilities 1
write_source_file tool/bin/tool $'#!/pkg/utilities/bin/env sh\necho started'; chmod +x "$COLLECTION/sources/tool/bin/tool"
write_import_recipe tool 1 'runtime_dependencies = ["utilities"]'
start_network --operators 3
publish_collection stable
run_setup_command install tool
[ "$(hearth run tool)" = started ] || fail_setup "the installed program does not start"
if ! hearth -q export oci tool --output-directory image >export.log 2>&1; then
  grep -q 'would not start' export.log || fail_setup "export: $(cat export.log)"
  report_pass "the export is refused"
fi
umoci unpack --image image:latest bundle >umoci.log 2>&1 || fail_setup "umoci: $(cat umoci.log)"
env -i "$(jq -r '.process.env[] | select(startswith("PATH="))' bundle/config.json)" "$(type -P chroot)" bundle/rootfs /pkg/tool/bin/tool ||
  report_bug "the export exited 0, and the image's entrypoint exits $?"
report_pass "the entrypoint starts in the image"
