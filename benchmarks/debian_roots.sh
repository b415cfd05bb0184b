#!/usr/bin/env bash
# Composes the root of each Debian source on a cached base, one at a time, and checks it with `dpkg --audit`.
# Usage: debian_roots.sh prepare WORK_DIRECTORY MIRROR SOURCE...
#        debian_roots.sh run WORK_DIRECTORY [SOURCE]...
# `prepare` imports the sources. `run` needs the mirror only for files that no earlier run has downloaded, and its
# times include those downloads. HEARTH names the binary. With REPEAT=1, each source's own layer is composed and
# timed a second time, which gives the time with its shared layer cached.
set -euo pipefail

hearth=${HEARTH:-hearth}
action=$1
mkdir -p "$2"
work_directory=$(realpath "$2")
shift 2
export HEARTH_HOME=$work_directory/home
store=$HEARTH_HOME/cache/builds
# shellcheck disable=SC2016
audit_script='dpkg --audit >$out/audit; test ! -s $out/audit; dpkg-query --show -f "\${Installed-Size}\n" >$out/sizes'

import_sources() {
  "$hearth" --quiet import debian --suite trixie --suite trixie-security --mirror "$mirror_url" --output-directory "$@" >&2
}

# A source that another one depends on moves to the next collection, so all inputs are the archive's binaries.
prepare_collections() {
  local directory producers index=0 sources=("$@")
  while ((${#sources[@]})); do
    directory=$work_directory/collection-$((index++))
    import_sources "$directory" "${sources[@]}"
    sources=()
    # Removing a source can break a cycle, whose other members then depend on each other.
    while mapfile -t producers < <(sed -n 's/^  "\(.*\):.*",$/\1/p' "$directory"/debian/packages/*.toml | sort -u) && ((${#producers[@]})); do
      sources+=("${producers[@]}")
      printf '%s.toml\n' "${producers[@]}" | env --chdir "$directory/debian/packages" xargs rm
      import_sources "$directory"
    done
    sed -i '/^sources\.\|^outputs\./d' "$directory"/debian/packages/*.toml
    SCRIPT=$audit_script perl -0pi -e "s/^script = '''.*?'''/script = '\$ENV{SCRIPT}'/ms" "$directory/debian/template.toml"
  done
  printf '[[package]]\nname = "base_only"\ncommand.template = "debian"\n' >"$work_directory/collection-0/debian/packages/base_only.toml"
}

# Builds the source $1, and prints the sum of the Installed-Size of its root in KiB.
compose_root() {
  local recipes=("$work_directory"/collection-*/debian/packages/"$1".toml) output_directory
  output_directory=$("$hearth" --quiet build --rebuild "${recipes[0]%/debian/packages/*}" "$1" 2>"$work_directory/$1.log" | grep -o '/.*') &&
    rm "$work_directory/$1.log" && awk '{ sum += $1 } END { print sum }' "$output_directory/sizes"
}

# Prints the cached layers, the most recently used first.
list_layers() { find "$store/derived" -mindepth 2 -maxdepth 2 -name manifest -printf '%T@ %h\n' | sort -rn | cut -d ' ' -f 2-; }

# Removes the least recently used layers beyond MAX_LAYER_KIB, as a builder does, and all unpacked inputs.
evict_layers() {
  list_layers | xargs -d '\n' du -sk | awk -F '\t' -v limit="${MAX_LAYER_KIB:-5000000}" '(sum += $1) > limit && NR > 3 { print $2 }' |
    xargs -d '\n' rm -rf "$store/trees"
}

# Prints a row for the source $1, with the layers that were not cached.
measure_root() {
  local old_layers installed_kib layers start_time seconds
  old_layers=$(list_layers | sort)
  start_time=$EPOCHREALTIME
  installed_kib=$(compose_root "$1") || installed_kib=
  seconds=$(awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $start_time }")
  mapfile -t layers < <(list_layers | sort | comm -13 <(echo "$old_layers") -)
  if [ -z "$installed_kib" ]; then
    printf '%s\t%s\tfailed: see %s\n' "$1" "$seconds" "$work_directory/$1.log"
  else
    printf '%s\t%s\t%s\t%s\t%s\t%.16s\n' "$1" "$seconds" $((installed_kib - base_kib)) ${#layers[@]} \
      "$(du -kc /dev/null "${layers[@]}" | tail -1 | cut -f 1)" "$(cat /dev/null "${layers[@]/%//manifest}" | sha256sum)"
  fi
}

run_sources() {
  local source
  base_kib=$(compose_root base_only)
  printf 'source\tseconds\tinstalled_kib\tnew_layer_count\tnew_layer_kib\tnew_layer_digest\n'
  for source in "$@"; do
    measure_root "$source"
    if [ "${REPEAT:-}" ]; then
      # A comment gives the last layer another key.
      perl -0pi -e 's/(.*^script = "[^"]*)"/$1 #"/ms' "$work_directory"/collection-*/debian/packages/"$source".toml
      measure_root "$source"
    fi
    evict_layers
  done
}

case $action in
  prepare)
    mirror_url=$1
    prepare_collections "${@:2}"
    ;;
  run)
    if (($# == 0)); then
      mapfile -t sources < <(basename -s .toml "$work_directory"/collection-*/debian/packages/*.toml | grep -vx base_only)
      set -- "${sources[@]}"
    fi
    run_sources "$@"
    ;;
  *)
    echo "expected the action prepare or run, got ${action@Q}" >&2
    exit 2
    ;;
esac
