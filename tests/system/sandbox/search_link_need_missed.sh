#!/bin/bash
# CI: required
# X10 ("A build fails if its output needs an input that is not installed with it").
# Trigger: an output has a symlink to `$(cc -print-file-name=libfoo.so)`. The compiler answers /pkg/.search/lib/libfoo.so, which exists
# only during the build and leads to a build-only input.
# Expected: the build fails and names both. Got: it succeeds, and the installed link dangles. CONTROL=1 links to /pkg/foo/lib/libfoo.so.
. "$(dirname "$0")/../lib/sandbox.sh"
target='$LIBRARY_PATH/libfoo.so'; is_control && target=/pkg/foo/lib/libfoo.so
write_root_package mkdir ln cat
write_recipe foo <<<'mkdir $out/lib; echo library >$out/lib/libfoo.so'
write_recipe plugin 'build_dependencies = ["foo"]' <<<"mkdir \$out/lib; ln -s $target \$out/lib/backend.so; cat \$out/lib/backend.so; echo succeeded >\$out/result"
result=$(build_result plugin); [[ $result != *needs*foo* ]] || result=refused
report_comparison "build of a link to $target" refused "$result"
