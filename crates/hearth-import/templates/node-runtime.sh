# shellcheck shell=sh
# Makes a copy of `node` that needs no library of the user's machine.
mkdir "${out:?}/bin" "$out/lib"
install /pkg/node-toolchain/bin/node "$out/bin"
cp -L /usr/lib/x86_64-linux-gnu/libstdc++.so.6 /usr/lib/x86_64-linux-gnu/libatomic.so.1 "$out/lib"
patchelf --set-interpreter /pkg/libc-runtime/lib/ld-linux-x86-64.so.2 "$out/bin/node"
patchelf --force-rpath --set-rpath "$out/lib" "$out/bin/node"
"$out/bin/node" --version
