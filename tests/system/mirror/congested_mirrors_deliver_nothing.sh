#!/bin/bash
# Promise: builders waste little of congested mirrors' links (docs/blobs.md, "Full links").
# Trigger: 25 machines each need the same 8 new inputs of 12 kB, and the mirrors' links carry 45 kB/s in all. That is below
#   2 KiB/s for each request.
# Expected: the rebuild ends, and the mirrors send less than 1.15 times those 2.4 MB.
# CONTROL=1 has links of 450 kB/s.
# Tier: timed
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib/harness.sh"
cd "$WORK" || fail_setup "cannot enter $WORK"
hearth-bench generate chain --scale 0.02 --chain-length 2 --size-factor 1 --output-directory workload >/dev/null || fail_setup "generate"
python3 - <<'PYTHON' || fail_setup "cannot edit the workload"
import json, os
core, template = map(json.loads, open('workload/packages.jsonl'))
libraries = [dict(template, name=f'library-{index}', output_bytes=12_000) for index in range(8)]
programs = [dict(template, name=f'program-{index}', cpu_ms=1000, deps=[library['name'] for library in libraries]) for index in range(20)]
open('workload/packages.jsonl', 'w').writelines(json.dumps(package) + '\n' for package in [core, *libraries, *programs])
events = [line for line in open('workload/events.jsonl') if json.loads(line)['type'] == 'submit']
open('workload/events.jsonl', 'w').writelines(events)
fleet = json.load(open('workload/fleet.json'))
operator = fleet['operators'][0]
machine = dict(operator['machines'][0], slots=2, speed=1, download_mbit_s=1000, upload_mbit_s=1000, serves_cache=False)
fleet['operators'] = [dict(operator, name=f'operator-{index}', machines=[dict(machine, name=f'machine-{index}')]) for index in range(25)]
fleet['mirror_mbit_s'] = 1.2 if os.environ.get('CONTROL') == '1' else float(os.environ.get('MIRROR_MBIT_S', '0.12'))
json.dump(fleet, open('workload/fleet.json', 'w'))
PYTHON
if ! timeout 270 hearth-bench run workload --policy three --replica-count 1 --scheduler-count 1 --report report.json >/dev/null 2>run.log; then
  grep -q 'the rebuild phase starts' run.log || fail_setup "$(tail -n 5 run.log)"
  report_bug "the rebuild did not finish: $(grep -o 'seconds=.*' run.log | tail -n 1)"
fi
egress_bytes=$(jq .mirror_egress_bytes report.json)
result="the rebuild took $(jq '.all_p100_ms / 1000 | round' report.json) s, and the mirrors sent $egress_bytes bytes"
((egress_bytes < 2760000)) || report_bug "$result"
report_pass "$result"
