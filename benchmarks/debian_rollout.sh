#!/usr/bin/env bash
# Rolls out a patch to Debian's popt to 14 dependents, and installs it with apt. docs/benchmarks.md#debian describes the steps.
# It needs `hearth`, `jq`, `curl` and Python. `native` and `measure` need root, and only `prepare` needs Debian's mirror.
#
#   debian_rollout.sh prepare DIRECTORY MIRROR_URL SERVER_HOST BUILDER_COUNT
#   debian_rollout.sh server DIRECTORY
#   debian_rollout.sh builder DIRECTORY INDEX
#   debian_rollout.sh native DIRECTORY [JOB_COUNT]
#   debian_rollout.sh measure DIRECTORY PATCH_INDEX BUILDER_HOST...
set -euo pipefail
shopt -s inherit_errexit

DEPENDENTS=${DEPENDENTS:-authselect backuppc-rsync dbench dumpet dvbackup exif gdisk iec16022 ipvsadm libnfs logrotate patman spew vanessa-socket}
PATCH_COUNT=${PATCH_COUNT:-6}
REVIEWED_DEPENDENT_COUNT=${REVIEWED_DEPENDENT_COUNT:-10}
SLOT_COUNT=${SLOT_COUNT:-$(nproc)}
BUILDER_PORT=${BUILDER_PORT:-7800}
CPU_PORT=$((BUILDER_PORT + 1))

# shellcheck source=benchmarks/lib/network.sh
source "$(dirname "$0")/lib/network.sh"

# Prints each URL and SHA-256 in the recipe files "$@".
list_downloads() { sed -n 's/.*{ url = "\(.*\)", sha256 = "\(.*\)" }$/\1 \2/p' "$@" | sort -u; }

# Patch $1 changes a string that popt's header puts into its users' programs.
write_patch() {
  sed "s/\"Help options:\"/\"Help options $1:\"/" a/src/popt.h >b/src/popt.h
  diff -ru a/src b/src >collection/patches/popt.patch || true
}

prepare_directory() {
  local index sha256 url import=(hearth -q import debian --suite trixie --suite trixie-security --mirror "$1" --output-directory collection)
  create_network "$2" "http://$2:760"{1..3}
  create_roster "$3" 8
  cd "$directory"
  # shellcheck disable=SC2086
  "${import[@]}" popt $DEPENDENTS
  mkdir -p "$downloads" files collection/patches
  list_downloads collection/debian/{binaries,packages}/*.toml | while read -r url sha256; do
    printf 'url = "%s"\noutput = "%s"\n' "$url" "$downloads/$sha256"
  done | curl --fail --no-progress-meter --location --parallel --parallel-max 4 --config -
  list_downloads collection/debian/packages/popt.toml | while read -r url sha256; do cp "$downloads/$sha256" "files/${url##*/}"; done
  dpkg-source --no-check --no-copy --extract files/*.dsc a >/dev/null
  cp -a a b
  for index in $(seq "$PATCH_COUNT"); do
    write_patch "$index"
    "${import[@]}" >/dev/null
    tar -cf "patch-$index.tar" collection/{patches,debian/packages/popt.toml}
  done
  rm -r a b files collection/patches/popt.patch
  "${import[@]}" >/dev/null
}

# Waits up to 5 minutes until the log answers with a roster that contains the text $1.
wait_for_roster() {
  local deadline=$((SECONDS + 300)) roster
  until roster=$(hearth -q roster show 2>&1) && [[ $roster == *"$1"* ]]; do
    ((SECONDS < deadline)) || { echo "no roster with ${1@Q}: $roster" >&2 && exit 1; }
    sleep 1
  done
}

# Runs the log, the scheduler and the mirrors until the script is ended.
run_server() {
  local node
  trap 'jobs -p | xargs -r kill' EXIT
  for node in log-* scheduler-* mirror-*; do
    hearth node "${node%-*}" --config "$node/config.toml" >"$node/log.txt" 2>&1 &
  done
  jobs -p >server-pids
  wait_for_roster ""
  submit_roster
  wait
}

# Runs a builder until the script is ended. Its /proc/PID/stat is served on CPU_PORT.
run_builder() {
  trap 'jobs -p | xargs -r kill' EXIT
  wait_for_roster operator-1
  [ -d "builder-$1" ] || create_builder "$1" "$SLOT_COUNT"
  hearth node builder --config "builder-$1/config.toml" &
  mkdir -p cpu && ln -sf "/proc/$!/stat" cpu/stat
  python3 -m http.server --directory cpu "$CPU_PORT" >/dev/null 2>&1 &
  wait
}

# Prints the CPU seconds of the processes whose /proc/PID/stat is on stdin, with those of their ended children.
sum_cpu_seconds() { awk -v ticks="$(getconf CLK_TCK)" '{ sum += $14 + $15 + $16 + $17 } END { print sum / ticks }'; }

# Prints the run count and the CPU seconds of the builders on the hosts "$@", and the CPU seconds of the server.
read_counters() {
  local host
  count_runs "$@"
  for host in "$@"; do curl -fsS --ignore-content-length "http://$host:$CPU_PORT/stat"; done | sum_cpu_seconds
  sed 's|.*|/proc/&/stat|' server-pids | xargs cat | sum_cpu_seconds
}

# Copies the base layer, which is a complete Debian system, to the new directory $1.
copy_base_layer() {
  local trees=("$HEARTH_HOME"/cache/builds/derived/*/trees/out)
  if [ ! -d "${trees[0]}" ]; then hearth -q build --no-fetch collection popt >&2; fi
  cp -a "$HEARTH_HOME"/cache/builds/derived/*/trees/out "$1"
  chmod -R u+w "$1"
}

# Runs the shell command $1 in the directory $root, without Hearth.
run_in_chroot() {
  # shellcheck disable=SC2016
  unshare --mount sh -c 'mount --rbind /dev "$0/dev" && mount -t proc proc "$0/proc" && exec "$@"' "$root" \
    env -i PATH=/usr/sbin:/usr/bin HOME=/build DEB_BUILD_OPTIONS='parallel=4 nocheck' LC_ALL=C.UTF-8 \
    /usr/sbin/chroot "$root" sh -ec "$1" >>"$root.log" 2>&1 || { echo "a native command failed: see $directory/$root.log" >&3 && exit 1; }
}

# Does the same, and prints the elapsed and the CPU seconds.
time_in_chroot() {
  local TIMEFORMAT='%R %U %S'
  { time run_in_chroot "$1"; } 3>&2 2>"$root/time"
  awk '{ print $1, $2 + $3 }' "$root/time"
}

# Installs the build dependencies of the source $1 in a copy of the base, and builds it with dpkg-buildpackage.
build_natively() {
  local root=native-$1 recipe=collection/debian/packages/$1.toml name sha256 url root_seconds build_seconds
  rm -rf "$root" && copy_base_layer "$root"
  mkdir "$root"/build/{files,inputs}
  sed -n 's/^  "\(.*\)",$/\1/p' "$recipe" | while read -r name; do
    case $name in
      *:*) cp native-outputs/"${name#*:}"_*.deb "$root"/build/inputs ;;
      *) read -r _ sha256 < <(list_downloads "collection/debian/binaries/${name%_archive}.toml") &&
        cp "$downloads/$sha256" "$root/build/inputs/$name.deb" ;;
    esac
  done
  list_downloads "$recipe" | while read -r url sha256; do cp "$downloads/$sha256" "$root/build/files/${url##*/}"; done
  root_seconds=$(time_in_chroot 'find /build/inputs -type f | DEBIAN_FRONTEND=noninteractive xargs -r dpkg --install')
  build_seconds=$(time_in_chroot 'cd /build; dpkg-source --no-check -x files/*.dsc source; cd source; dpkg-buildpackage -b --no-sign')
  mkdir -p native-outputs && cp "$root"/build/*.deb native-outputs
  rm -rf "$root"
  echo "$1 $root_seconds $build_seconds"
}

# Builds popt, and then up to $1 dependents at once.
measure_native_builds() {
  {
    build_natively popt
    # shellcheck disable=SC2086
    printf '%s\n' $DEPENDENTS | xargs -n 1 -P "$1" "$script_path" native-source "$directory"
  } | jq -Rn '
    [inputs / " " | {source: .[0]} + (.[1:] | map(tonumber) | {root_cpu_seconds: .[1], seconds: .[2], cpu_seconds: .[3]})] |
    {critical_path_seconds: (.[0].seconds + (.[1:] | map(.seconds) | max)), cpu_seconds: map(.cpu_seconds) | add,
     root_cpu_seconds: map(.root_cpu_seconds) | add, builds: map("\(.source) \(.seconds) \(.cpu_seconds)")}'
}

run_apt() { APT_CONFIG=$directory/apt.conf DEBIAN_FRONTEND=noninteractive apt-get --yes --quiet --no-install-recommends "$@"; }
publish_collection() { hearth -q publish collection --channel stable --key-file keys/publisher*.key --wait --strict --timeout 1200 >&2; }

# Publishes the archive's versions, and installs those whose dependencies the base and the channel satisfy.
install_first_release() {
  local name names=()
  hearth -q init --trust-file "$HEARTH_TRUST_FILE" --channel stable >&2
  publish_collection
  copy_base_layer machine
  mkdir -p machine/{etc/apt/{apt.conf,preferences,sources.list}.d,var/{cache/apt/archives/partial,lib/apt,log/apt}}
  printf 'Dir "%s";\nDPkg::Options { "--root=%s"; "--log=/dev/null"; };\n' "$directory/machine"{,} >apt.conf
  env -u HEARTH_HOME APT_CONFIG="$directory/apt.conf" hearth -q debian setup-apt --trust-file trust.toml --channel stable >&2
  run_apt update >&2
  while read -r name; do
    if run_apt --simulate install "$name" &>/dev/null; then names+=("$name"); fi
  done < <(sed -n 's/^Package: //p' machine/var/lib/apt/lists/*stable_Packages)
  run_apt install "${names[@]}" >&2
}

measure_rollout() {
  local expected_seconds before after times=()
  [ -d machine ] || install_first_release
  tar -xf "patch-$1.tar"
  expected_seconds=$(hearth -q --json review collection --channel stable --dependents "$REVIEWED_DEPENDENT_COUNT" | jq .expected_seconds)
  before=$(read_counters "${@:2}")
  times+=("$EPOCHREALTIME")
  publish_collection
  times+=("$EPOCHREALTIME")
  run_apt update >&2
  run_apt upgrade >upgrade.log
  times+=("$EPOCHREALTIME")
  grep -q "Help options $1:" machine/usr/bin/iec16022 || { echo "apt did not install patch $1 in iec16022" >&2 && exit 1; }
  # A run that the release did not need still counts.
  sleep 5
  after=$(read_counters "${@:2}")
  jq -n --argjson expected_seconds "$expected_seconds" --arg apt_summary "$(grep -E '^(Fetched|[0-9]+ upgraded)' upgrade.log | xargs)" \
    --slurpfile before <(echo "$before") --slurpfile after <(echo "$after") '
    $ARGS.positional as $times | [range(3) | $after[.] - $before[.] | round] as $counters |
    {rollout_seconds: ($times[1] - $times[0]), $expected_seconds, run_count: $counters[0], builder_cpu_seconds: $counters[1],
     server_cpu_seconds: $counters[2], apt_seconds: ($times[2] - $times[1]), $apt_summary}' --jsonargs "${times[@]}"
}

script_path=$(realpath "$0")
directory=$(realpath -m "${2:?expected a step and DIRECTORY}")
export HEARTH_HOME=$directory/home HEARTH_TRUST_FILE=$directory/trust.toml
downloads=$HEARTH_HOME/cache/downloads
[ "$1" = prepare ] || cd "$directory"
case $1 in
  prepare) prepare_directory "$3" "$4" "$5" ;;
  server) run_server ;;
  builder) run_builder "$3" ;;
  native) measure_native_builds "${3:-1}" ;;
  native-source) build_natively "$3" ;;
  measure) measure_rollout "${@:3}" ;;
  *) echo "unknown step $1: expected prepare, server, builder, native or measure" >&2 && exit 2 ;;
esac
