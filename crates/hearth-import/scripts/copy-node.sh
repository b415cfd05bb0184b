#!/bin/bash
# Usage: copy-node.sh DIRECTORY
# Copies the Node.js in PATH and its npm to the new DIRECTORY, and prints its version.
set -euo pipefail
program=$(node --print process.execPath)
prefix=${program%/bin/*}
has_shared_library='Object.entries(process.config.variables).some(([key, value]) => /^node_shared/.test(key) && String(value) === "true")'
if [ "$(node --print "[process.platform, process.arch, $has_shared_library].join()")" != linux,x64,false ] ||
  [ ! -d "$prefix/lib/node_modules/npm" ]; then
  echo "$program is not a self-contained Node.js for x86-64 Linux with npm; put an official release first in PATH" >&2
  exit 1
fi
mkdir -p "$1"/{bin,include,lib/node_modules}
cp -L "$program" "$1/bin/node"
cp -RL "$prefix/lib/node_modules/npm" "$1/lib/node_modules"
ln -s ../lib/node_modules/npm/bin/npm-cli.js "$1/bin/npm"
# Native modules compile against these headers.
[ ! -d "$prefix/include/node" ] || cp -RL "$prefix/include/node" "$1/include"
node --print process.versions.node
