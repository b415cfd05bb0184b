#!/bin/bash
# CI: required
# X4 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine"; a program can set a file's time).
# Trigger: a root layer's script dates a directory, a FIFO and a file with a whole second, as `tar -x` and `cp -a` do, and reads the times back.
# Expected: the time that it has set. Got: the epoch for the FIFO. CONTROL=1 runs the same commands in the recipe's script.
# shellcheck disable=SC2016
. "$(dirname "$0")/../lib/sandbox.sh"
write_root_package mkdir mkfifo touch stat cat rm
commands='mkdir -p $base/directory; mkfifo $base/fifo; touch -d @1500000000 $base/directory $base/fifo $base/file'
commands+='; echo $(stat -c %Y $base/directory $base/fifo $base/file) >$base/times; rm $base/fifo'
if is_control; then
  write_recipe program <<<"base=/tmp/data; $commands; cat \$base/times >\$out/result"
else
  write_recipe program '' "root_layers = [{ script = 'base=/usr/data; $commands' }]" <<<'cat /usr/data/times >$out/result'
fi
actual=$(build_result program); [[ $actual != "build exit status"* ]] || fail_setup "$actual"
report_comparison "times of the directory, the FIFO and a file" "1500000000 1500000000 1500000000" "$actual"
