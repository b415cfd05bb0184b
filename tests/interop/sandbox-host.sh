#!/usr/bin/env bash
# Needs: host network
# As an ordinary user, runs the sandbox's tests, and checks that neither a shortage nor a setting of
# the host changes a build's outcome. Needs root.
# shellcheck disable=SC2016 # The quoted scripts are expanded by other shells.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"
cd "$(dirname "$0")/../.."

work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
install "$HEARTH" "$work_directory/hearth"
test_binary=$(cargo test --quiet --workspace --test builds --no-run --message-format=json |
  jq -r 'select(.target.name == "builds" and (.manifest_path | contains("hearth-sandbox"))) | .executable')
install "$test_binary" "$work_directory/builds"
cd "$work_directory"
chown 12346:12346 .
export HEARTH_HOME=$work_directory/home
as_user=(setpriv --reuid 12346 --regid 12346 --clear-groups)
in_namespace=("${as_user[@]}" unshare --user --map-root-user --mount bash -euc)

"${as_user[@]}" ./builds --quiet

mkdir -p collection/sources/root/bin disk
for program in sh cat chmod dd head mkdir pkgconf rm sleep stat; do
  cp -L "$(type -P "$program")" collection/sources/root/bin
  ldd "$(type -P "$program")" | grep -o '/[^ ]*' | xargs cp -Lu --parents -t collection/sources/root
done
printf '[[package]]\nname = "root"\nimport.path = "sources/root"\n' >collection/root.toml
# Usage: write_recipe NAME SCRIPT [PACKAGE_KEYS]
write_recipe() {
  printf "[[package]]\nname = '%s'\n%s\ncommand = { root = 'root', script = '''%s ''' }\n" "$1" "${3:-}" "$2" \
    >"collection/$1.toml"
}
write_recipe tolerant 'head -c 600M /dev/zero > file || echo small > $out/disk; rm file'
write_recipe many-files 'index=0; while [ $index -lt 90000 ] && true > $index; do index=$((index + 1)); done'
write_recipe steady 'echo started; for index in 1 2 3 4 5; do echo $index > $out/$index || true; sleep 1; done'
write_recipe forks 'index=0; while [ $index -lt 200 ]; do sleep 5 & index=$((index + 1)); done'
write_recipe library 'mkdir -p $out/include $out/lib/pkgconfig
  printf "Name: a\nVersion: 1\nDescription:\nCflags: -I$out/include\nLibs: -L$out/lib\n" > $out/lib/pkgconfig/a.pc'
write_recipe settings 'exec > $out/values; printf "FOREIGN\0" > file; stat -c "%a %g" file /bin/sh; chmod +x file
  ./file || echo "not executable"; dd if=/dev/null bs=3G; echo $(pkgconf --cflags --libs a)' \
  'build_dependencies = ["library"]'

# Fails unless the command "$2"... fails with a message that contains $1.
expect_host_error() {
  if "${@:2}" >error.log 2>&1 || ! grep -q "$1" error.log; then
    report_failure "expected '$1' from ${*:2}, got: $(cat error.log)"
  fi
}

mount_disk='mount -t tmpfs -o size=500m,nr_inodes=60k tmpfs disk; export HEARTH_HOME=$PWD/disk'
for profile_option in "" --isolated; do
  build="./hearth build collection $profile_option"
  for name in tolerant many-files; do
    expect_host_error "ran out of disk" "${in_namespace[@]}" "$mount_disk; $build $name"
  done
  # Another program holds all free space while the build writes.
  expect_host_error "ran out of disk" "${in_namespace[@]}" "$mount_disk; set -o pipefail
    $build steady --verbose 2>&1 | { grep -qx started; cat /dev/zero > disk/file || sleep 1.2; rm disk/file; cat; }"
  # shellcheck disable=SC2086
  expect_host_error "ran out of processes" prlimit --nproc=150 "${as_user[@]}" taskset 1 $build forks
done
expect_host_error RLIMIT_FSIZE prlimit --fsize=$((1 << 30)) "${as_user[@]}" ./hearth build collection tolerant

# The disk is full for about 0.1 ms at a time, which a sample rarely sees.
cc -x c - -o shrink-disk <<'END'
#include <stdio.h>
#include <sys/mount.h>
#include <sys/statvfs.h>
#include <unistd.h>
int main(void) {
    for (int index = 0; index < 8; index++) {
        struct statvfs status;
        char option[64];
        usleep(100000);
        statvfs("disk", &status);
        sprintf(option, "nr_blocks=%lu", status.f_blocks - status.f_bfree + 4);
        if (!mount(0, "disk", 0, MS_REMOUNT, option)) usleep(100);
        mount(0, "disk", 0, MS_REMOUNT, "size=3g");
    }
}
END
write_recipe appender 'echo started; index=0
  while [ $((index += 1)) -lt 1500000 ]; do printf "%100s" || echo refused >&2; done > file'
if "${in_namespace[@]}" "${mount_disk/500m/3g}; set -o pipefail
  ./hearth build collection appender --verbose 2>&1 | { grep -qx started; ./shrink-disk; cat; }" >error.log; then
  ! grep -q refused error.log || report_failure "a build that was refused a write has an outcome"
else
  grep -q "ran out of disk" error.log || report_failure "$(cat error.log)"
fi

# The build that takes most of the disk ends, and the one beside it finishes.
write_recipe filler 'cat /dev/zero > file || sleep 5'
"${in_namespace[@]}" "${mount_disk/500m/3g}; set -o pipefail
  ./hearth build collection steady --verbose 2>&1 |
    { grep -qx started; if ./hearth build collection filler; then exit 1; fi; cat; }
  grep -q 3 disk/cache/builds/trees/*/3"

# A default ACL, a foreign group, a soft limit and, where the kernel allows it, a binfmt_misc handler.
install -d -o 12346 -g 5 -m 2775 other-home
setfacl -d -m g::rwx other-home
echo 'int main(void) { return 0; }' | cc -static -x c - -o interpreter
output_path=$(HEARTH_HOME=$PWD/other-home prlimit --as=$((3 << 30)): taskset 1 "${in_namespace[@]}" '
  if mount -t binfmt_misc none disk; then echo ":foreign:M::FOREIGN::$PWD/interpreter:F" > disk/register; fi
  ./hearth build collection settings --quiet --json' | jq -r '.[0].path')
diff "$output_path/values" - <<'END'
644 1000
555 1000
not executable
-I/pkg/library/include -L/pkg/library/lib
END
echo "no shortage or setting of the host reached an outcome"
