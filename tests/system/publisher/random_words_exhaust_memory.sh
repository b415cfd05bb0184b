#!/bin/bash
# CI: required
# Promise: docs/sources.md, "Secrets": a source without a key is accepted, with memory in proportion to the 32 MiB of a decoded value.
# Trigger: a source has 15 MB of random words with punctuation, of 16 to 90 characters each.
# Expected: `hearth build` needs at most 1 GiB of memory.
# CONTROL=1 omits the punctuation.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/client.sh"
mkdir -p "$COLLECTION/sources/words" || fail_setup mkdir
punctuation='!#$%&()*+-<=>?@^'
is_control && punctuation=''
python3 - "$punctuation" >"$COLLECTION/sources/words/list" <<'END' || fail_setup python3
import random, string, sys
random.seed(1)
digits = string.digits + string.ascii_letters.replace("vwxyz", "") + sys.argv[1]
for _ in range(280_000):
    print("".join(random.choices(digits, k=random.randint(16, 90))))
END
write_import_recipe words 1
peak_mib=$(python3 - "$COLLECTION" <<'END'
import resource, subprocess, sys
subprocess.run(["hearth", "-q", "build", sys.argv[1], "words"], stdout=sys.stderr, check=True, timeout=300)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10)
END
) || fail_setup "hearth build"
[ "$peak_mib" -le 1024 ] && report_pass "hearth build needed $peak_mib MiB"
report_bug "hearth build needed $peak_mib MiB for a file of 15 MB"
