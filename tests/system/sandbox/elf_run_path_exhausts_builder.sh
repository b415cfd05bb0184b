#!/bin/bash
# X7, X2 (limits protect the operator; a recipe must not stop a builder).
# Trigger: an output holds an ELF file of 200 KB with 6,000 DT_RUNPATH entries, which all name one string of 100,000 colons. After the
# build, the builder's own process expands them into 600 million paths (14 GB), outside every limit.
# Expected: each builder stays below 1 GiB. Got: it grows without a bound; the case kills it at 1 GiB. CONTROL=1 has one entry.
. "$(dirname "$0")/../lib/sandbox.sh"
entry_count=6000; is_control && entry_count=1
write_root_package cp
python3 - "$COLLECTION/sources/sample.so" "$entry_count" <<'SOURCE'
import struct, sys
strings = b"\0" + b":" * 100_000 + b"\0" * 7
strings_offset = 64 + 2 * 56
dynamic_offset = strings_offset + len(strings)
dynamic = b"".join(struct.pack("<QQ", *entry) for entry in [(5, strings_offset), (10, len(strings))] + [(29, 1)] * int(sys.argv[2]) + [(0, 0)])
size = dynamic_offset + len(dynamic)
header = b"\x7fELF\2\1\1" + bytes(9) + struct.pack("<HHIQQQIHHHHHH", 3, 62, 1, 0, 64, 0, 0, 64, 56, 2, 64, 0, 0)
segments = struct.pack("<IIQQQQQQ", 1, 4, 0, 0, 0, size, size, 4096) + struct.pack("<IIQQQQQQ", 2, 4, *[dynamic_offset] * 3, *[len(dynamic)] * 2, 8)
open(sys.argv[1], "wb").write(header + segments + strings + dynamic)
SOURCE
write_recipe sample '' 'sources.sample.path = "sources/sample.so"' <<<'cp /src/sample $out/sample.so'
start_network
builder_pids=$(jq -r '.nodes[] | select(.role == "builder").pid' "$NET/devnet.json"); peak_kibibytes=0
publish_collection & publish_pid=$!; EXTRA_PIDS+=($!)
while kill -0 $publish_pid 2>/dev/null; do
  for pid in $builder_pids; do
    read -r _ page_count _ <"/proc/$pid/statm" || { echo "builder $pid has exited"; exit 1; }
    peak_kibibytes=$((page_count * 4 > peak_kibibytes ? page_count * 4 : peak_kibibytes))
  done
  [ $peak_kibibytes -lt $((1 << 20)) ] || { kill -9 $builder_pids; break; }
  sleep 0.02
done
echo "largest resident size of a builder: $((peak_kibibytes >> 10)) MiB; the case stops them at 1024 MiB"
[ $peak_kibibytes -lt $((1 << 20)) ]
