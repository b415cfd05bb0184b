#!/usr/bin/env bash
# Times cold installs by Hearth and by Debian 13's Nix alternately, both through a final syncfs.
# Usage: compare_nix.sh prepare|measure PEERS_DIRECTORY WORK_DIRECTORY [HEARTH_BENCH_OPTION...]
#
# PEERS_DIRECTORY holds generate_closure.py and run_nix_baseline.py. `prepare` needs apt and pip, and
# installs nothing outside WORK_DIRECTORY. $HEARTH_BENCH defaults to target/release/hearth-bench.
set -euo pipefail

step=$1
peers=$(realpath "$2")
work=$(realpath -m "$3")
shift 3

unpack_tools() {
    local apt=$work/apt root=$work/tools/root uri
    # shellcheck disable=SC2016 # apt expands the field.
    uri=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' | grep -m1 '/debian/$')
    mkdir -p "$apt"/{lists,archives}/partial "$root" "$work/tools/bin"
    : >"$apt/status"
    echo "deb [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $uri trixie main" >"$apt/sources.list"
    local options=(-qq -o "Dir::State::Lists=$apt/lists" -o "Dir::State::Status=$apt/status" -o "Dir::Cache=$apt"
        -o "Dir::Etc::SourceList=$apt/sources.list" -o Dir::Etc::SourceParts=/dev/null)
    apt-get "${options[@]}" update
    apt-get "${options[@]}" install --download-only --no-install-recommends --yes nix-bin nginx
    for package in "$apt"/archives/*.deb; do dpkg-deb --extract "$package" "$root"; done
    rm -r "$apt"
    pip install --quiet --target "$work/tools/python" zstandard cryptography
}

write_wrappers() {
    local root=$work/tools/root bin=$work/tools/bin
    local libraries=$root/usr/lib/x86_64-linux-gnu
    local loader="$libraries/ld-linux-x86-64.so.2 --library-path $libraries:$root/usr/lib"
    printf '#!/bin/sh\n%s\n' "exec $loader $root/usr/sbin/nginx \"\$@\"" >"$bin/nginx"
    printf '#!/bin/sh\n%s\n' "exec $loader $root/usr/bin/nix \"\$@\"" >"$bin/nix"
    printf '#!/bin/sh\n%s\n' "$loader --argv0 nix-store $root/usr/bin/nix \"\$@\" && sync -f $work" >"$bin/nix-store"
    chmod +x "$bin"/*
}

if [[ $step == prepare ]]; then
    [[ -d $work/tools/python ]] || unpack_tools
    write_wrappers
    [[ -f $work/closure/manifest.json ]] || PYTHONPATH=$work/tools/python python3 "$peers/generate_closure.py" \
        --source-directory /usr --source-directory /opt --output-directory "$work/closure"
    exit
fi

# The servers of both run on all CPUs, and each client on the last 16.
cpu_count=$(nproc)
cpus=$((cpu_count > 16 ? cpu_count - 16 : 0))-$((cpu_count - 1))
: >"$work/nix.jsonl"
PATH=$work/tools/bin:$PATH "${HEARTH_BENCH:-target/release/hearth-bench}" install "$work/closure" --scenario cold \
    --client-cpus "$cpus" --store-directory "$work" --report "$work/hearth.json" "$@" --after-round "sync -f $work &&
    python3 $peers/run_nix_baseline.py --closure-directory $work/closure --work-directory $work/nix \
        --command realise --run-count 1 --client-cpus $cpus >>$work/nix.jsonl" >/dev/null
jq -er --slurpfile nix "$work/nix.jsonl" '
    def median: sort | .[length / 2 | floor];
    select(all($nix[]; .exit_code == 0))
    | [.samples.cold[].synced_wall_ms | round] as $hearth_ms | [$nix[].wall_seconds * 1000 | round] as $nix_ms
    | "hearth: \($hearth_ms) ms, \([.samples.cold[].cpu_ms | round]) CPU-ms",
      "nix \($nix[0].nix_version): \($nix_ms) ms, \([$nix[] | (.user_seconds + .system_seconds) * 1000 | round]) CPU-ms",
      "speedup: \(($nix_ms | median) / ($hearth_ms | median) * 100 | round / 100)"' "$work/hearth.json"
