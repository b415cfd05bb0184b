#!/bin/bash
# CI: required
# X4, X7 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: a rule of `make -j2` creates a sparse disk image of 64 GiB and writes a header into it with `dd conv=notrunc`, under
# `timeout 10`. Before the open, the supervisor hashes all of the file, holes included, while every process of the build waits for it.
# Expected: the rule takes milliseconds, as with `make -j1`. Got: the build stalls for minutes, and then fails because its timeout expired.
# CONTROL=1 runs `make -j1`.
. "$(dirname "$0")/../lib/sandbox.sh"
job_count=2; is_control && job_count=1
write_root_package make truncate dd timeout head cat
write_recipe image <<SCRIPT
echo header >header
printf 'disk.img:\n\ttruncate -s 64G disk.img\n\ttimeout 10 dd if=header of=disk.img conv=notrunc\n' >Makefile
make -j$job_count
head -c 6 disk.img >\$out/result
SCRIPT
start_seconds=$SECONDS
result=$(BUILD_TIMEOUT=40 build_result image)
report_comparison "result after $((SECONDS - start_seconds)) s" header "$result"
