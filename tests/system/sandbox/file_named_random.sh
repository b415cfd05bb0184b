#!/bin/bash
# CI: required
# X4, B9 (docs/sealing.md: "A sealed build computes what it would on an ordinary Linux machine").
# Trigger: `cp -f` replaces a read-only file whose name is `random`, as the C++ header's is. Copies of sources are read-only.
# Expected: the accepted output has the new content. Got: the open's EACCES becomes a random stream, cp writes to that socket and
# exits 0, and the network accepts an output with the old content. CONTROL=1 names the file `vector`.
. "$(dirname "$0")/../lib/sandbox.sh"
name=random; is_control && name=vector
write_root_package cp cat
mkdir "$COLLECTION/sources/headers"; echo unpatched >"$COLLECTION/sources/headers/$name"
write_recipe headers '' 'sources.headers.path = "sources/headers"' <<SCRIPT
cp -r /src/headers \$out/include
echo patched >replacement
cp -f replacement \$out/include/$name
cat \$out/include/$name >\$out/result
SCRIPT
start_network; publish_collection || fail_setup "publish: $(tail -1 "$WORK/publish.log")"
report_comparison "installed content of include/$name" patched "$(install_result headers)"
