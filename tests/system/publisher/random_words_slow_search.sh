#!/bin/bash
# CI: skipped, it depends on timing
# Promise: time grows no faster than the job needs.
# Trigger: a source has 30 MB of random passwords with punctuation.
# Expected: `publish` ends within 20 s. CONTROL=1 has passwords of lowercase letters.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
alphabet='string.digits + string.ascii_uppercase + string.ascii_lowercase[:21] + "!#%&()*+-<=>?@^"'; is_control && alphabet=string.ascii_lowercase
python3 -c "import random, string
random.seed(1)
for _ in range(550_000): print(''.join(random.choices($alphabet, k=random.randint(16, 90))))" >"$SOURCE/passwords" || fail_setup python3
write_import_recipe bundle 1
start_seconds=$SECONDS
run_publisher publish "$COLLECTION" --channel staging --allow-removals >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(cat "$WORK/publish.log")"
((SECONDS - start_seconds <= 20)) || report_bug "publish took $((SECONDS - start_seconds)) s"
report_pass "publish took $((SECONDS - start_seconds)) s"
