#!/bin/bash
# CI: required
# X4, B9 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a build reads its own file `limits` (or `uuid`, `mounts`, `cgroup`) through /proc/self/cwd, the working directory that Bazel
# gives to compilers. Expected: the file's content. Got: the supervisor's substitute for /proc/self/limits, which is empty, and the
# network accepts that output. CONTROL=1 names the file `vector`.
. "$(dirname "$0")/../lib/sandbox.sh"
name=limits; is_control && name=vector
write_root_package cat mkdir
write_recipe headers <<SCRIPT
mkdir include; echo content >include/$name
cat /proc/self/cwd/include/$name >\$out/result
SCRIPT
start_network; publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
report_comparison "installed copy of /proc/self/cwd/include/$name" content "$(install_result headers)"
