#!/bin/bash
# Report: NixOS/nix#15519 (the case of SIGCHLD). Promises: U6, X1 (a build inherits nothing of the host).
# Trigger: the parent process ignores SIGCHLD, as a daemon that never reaps its children does. `execve` keeps that.
# Expected: `hearth build` works.
# Got: the kernel reaps each child, `waitpid` fails with ECHILD, and the command says that the sandbox does not work here.
# CONTROL=1 leaves the default disposition.
# CI: required
. "$(dirname "$0")/../lib/host_environment.sh"
write_root_package; write_command_recipe tool 1 'echo built >$out/file'
option=--ignore-signal=CHLD; is_control && option=--default-signal=CHLD
timeout 60 env $option hearth -q build "$COLLECTION" tool --no-fetch >"$WORK/build.log" 2>&1 || report_bug "build exited $?: $(xargs <"$WORK/build.log")"
report_pass "the build succeeded"
