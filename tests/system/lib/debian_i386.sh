# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/debian_demo.sh"
# Usage: build_i386_library VERSION CONTENT [CONTROL_LINE...]. Adds libdemo1:i386 to the suite `main`.
build_i386_library() {
  mkdir -p trees/libdemo1/usr/lib/i386
  echo "$2" >trees/libdemo1/usr/lib/i386/library
  build_binary main libdemo1 "$1" i386 'Source: demo' 'Multi-Arch: same' "${@:3}"
}
