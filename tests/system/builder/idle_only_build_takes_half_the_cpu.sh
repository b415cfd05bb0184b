#!/usr/bin/env bash
# CI: skipped, it depends on timing
# Tier: timed
# Report: systemd/systemd#30182, BOINC/boinc#2859.
# Promise: with `idle_only`, a builder "builds at the lowest priority" (docs/operators.md).
# Trigger: the kernel schedules sessions as groups (sched_autogroup_enabled), the builder has no CPU cgroup, and the owner
#   starts a computation on the CPU of a running build.
# Expected: the build gets under a tenth of the two programs' CPU time, as a process with nice 19 does.
# Got: it gets half, because the sandbox calls setsid(), which creates an autogroup with nice 0.
# CONTROL=1 sets the nice value of the build's autogroup to 19.
. "$(dirname "$0")/../lib/scheduler.sh"
[ "$(cat /proc/sys/kernel/sched_autogroup_enabled 2>/dev/null)" = 1 ] || fail_setup "sched_autogroup_enabled is not 1"
start_network --operators 3 --slots 1
config=$NET/nodes/builder-0/config.toml
is_unrestricted() { hearth --json builder --config "$config" status 2>/dev/null | jq -e '.restriction == null' >/dev/null; }
find_build_pid() { build_pid=$(ps -C busy-loop -o pid=,ni= | awk '$2 == 19 { print $1; exit }'); [ -n "$build_pid" ]; }
# Prints the CPU time of the process $1 in clock ticks.
read_cpu_ticks() { sed 's/.*) //' "/proc/$1/stat" | awk '{ print $12 + $13 }'; }

stop_node builder 0
sed -i '1i idle_only = true' "$config"
# The builder reads a constant /proc/stat, so that other tests do not count as the owner's programs.
# Its sandbox needs one procfs without a covered file.
mkdir "$WORK/proc" && mount -t proc proc "$WORK/proc" || fail_setup "cannot mount a procfs"
trap 'umount --lazy /proc/stat "$WORK/proc"; clean_up' EXIT
cat /proc/stat >"$WORK/stat" && mount --bind "$WORK/stat" /proc/stat || fail_setup "cannot replace /proc/stat"
start_node builder 0
wait_until 120 is_unrestricted || fail_setup "the builder takes no run: $(hearth builder --config "$config" status)"

write_root_package "$COLLECTION"
cp "$COLLECTION"/sources/root/bin/{sh,busy-loop}
write_package "$COLLECTION" long 1 "command = { root = 'root', profile = 'isolated', script = 'busy-loop -c \"while :; do :; done\"' }"
hearth -q publish "$COLLECTION" --channel staging >"$WORK/publish.log" 2>&1 || fail_setup "publish: $(cat "$WORK/publish.log")"
wait_until 90 find_build_pid || fail_setup "the build did not start: $(hearth status --channel staging)"
stop_node builder 1
stop_node builder 2
! is_control || echo 19 >"/proc/$build_pid/autogroup" || fail_setup "cannot set the autogroup's nice value"

# Both share one CPU, as they do when builds occupy every CPU.
cpu_index=$(awk '/^Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)
taskset --cpu-list --pid "$cpu_index" "$build_pid" >/dev/null || fail_setup "taskset"
setsid taskset --cpu-list "$cpu_index" sh -c 'while :; do :; done' &
owner_pid=$!
EXTRA_PIDS+=("$owner_pid")
sleep 1
build_start_ticks=$(read_cpu_ticks "$build_pid") owner_start_ticks=$(read_cpu_ticks "$owner_pid")
sleep 8
build_ticks=$(($(read_cpu_ticks "$build_pid") - build_start_ticks)) owner_ticks=$(($(read_cpu_ticks "$owner_pid") - owner_start_ticks))
[ $((build_ticks + owner_ticks)) -ge 50 ] || fail_setup "the two programs ran for only $build_ticks and $owner_ticks ticks"
observation="the build got $((100 * build_ticks / (build_ticks + owner_ticks)))% of the CPU time, with $(cut -d ' ' -f 2- "/proc/$build_pid/autogroup") for its autogroup"
[ $((10 * build_ticks)) -lt $((build_ticks + owner_ticks)) ] || report_bug "$observation"
report_pass "$observation"
