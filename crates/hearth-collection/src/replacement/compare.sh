# shellcheck shell=sh
# Fails unless each new package under /pkg offers all that its old outputs offer at run time.
# It runs under `sh -eu`. No program runs in a pipeline or a condition, where its failure would pass.
report=${out:?}/report
: >"$report"

# Prints the soname and the exported symbols of the file $1. If $2 is 1, a default version is also
# listed without its version, because it satisfies a reference that has none. A program's copy of a
# library's variable is no export. Prints nothing unless $1 is an ELF file.
list_symbols() {
  cut -b 1-4 "$1" >line-starts
  IFS= read -r magic <line-starts || :
  [ "$magic" = "$elf_magic" ] || return 0
  readelf_status=0
  readelf --wide --dynamic --relocs --dyn-syms "$1" >elf || readelf_status=$?
  if [ "$readelf_status" != 0 ]; then
    # Status 1 means a malformed file, provided that readelf runs and accepts the options.
    # An old one exports only what readelf has listed.
    if [ "$readelf_status" != 1 ] || [ "$2" = 1 ]; then exit "$readelf_status"; fi
    readelf --wide --dynamic --relocs --dyn-syms --version >readelf-version
  fi
  awk -v is_new="$2" '
    /\(SONAME\)/ { print "soname", $NF }
    $3 ~ /^R_.*_COPY$/ { is_copy[$1] = 1 }
    $1 ~ /^[0-9]+:$/ && $5 != "LOCAL" && !($2 in is_copy) {
      field = 7
      if ($field ~ /^\[/) { while (field < NF && $field !~ /\]$/) field++; field++ }
      name = $(field + 1)
      if ($field == "UND" || name == "") next
      type = $4 == "IFUNC" ? "FUNC" : $4
      if (type == "OBJECT" || type == "TLS") type = type " of size " $3
      if (sub(/@@/, "@", name) && is_new) { plain = name; sub(/@.*/, "", plain); print "symbol", plain, type }
      print "symbol", name, type
    }' elf >symbols
  sort -u symbols
}

report_path() { printf '%s: %s/%s%s\n' "$1" "$package" "$path" "${2:-}" >>"$report"; }

# Sets $old_file to what the path $1 led to while the old output was mounted at $new.
resolve_old_path() {
  old_file=$1
  link_count=0
  while [ -L "$old_file" ] && [ $((link_count += 1)) -le 40 ]; do
    target=$(readlink "$old_file")
    case $target in
      "$new" | "$new"/*) old_file=$old${target#"$new"} ;;
      /*) old_file=$target ;;
      *) old_file=${old_file%/*}/$target ;;
    esac
  done
}

# Compares the regular files $old_file and $new_file.
compare_file() {
  old_hash=$(sha256sum <"$old_file")
  new_hash=$(sha256sum <"$new_file")
  [ "$old_hash" != "$new_hash" ] || return 0
  case /$path in */include/* | *.a | *.o) report_path embeddable ;; esac
  list_symbols "$old_file" 0 >old-symbols
  [ -s old-symbols ] || return 0
  list_symbols "$new_file" 1 >new-symbols
  comm -23 old-symbols new-symbols >missing-symbols
  while IFS= read -r line; do report_path missing ": $line"; done <missing-symbols
}

# Queues the directories $old_file and $new_file behind a symlink, unless another path covers them.
queue_directories() {
  old_target=$(cd -P "$old_file" && pwd)
  new_target=$(cd -P "$new_file" && pwd)
  case $old_target in "$old" | "$old"/* | /pkg/*) ;; *) return ;; esac
  case $queued_pairs in *"|$old_target|$new_target|"*) return ;; esac
  if [ "${old_target#"$old"}" = "${new_target#"$new"}" ]; then return; fi
  queued_pairs="$queued_pairs|$old_target|$new_target|"
  printf '%s\n' "$old_target" "$new_target" "$path/" >>directories
}

# Runs `find` in the directory $1 with the further arguments, without documentation and debug data.
find_files() (
  cd "$1" || exit
  shift
  find . \( -path ./share/doc -o -path ./share/gtk-doc -o -path ./share/info -o -path ./share/man \
    -o -path ./lib/debug \) -prune -o "$@"
)

# Compares the old directory $1 with the new one $2. Their paths in the package start with $3.
compare_directory() {
  find_files "$1" -type f -exec sha256sum {} + >old-hashes
  find_files "$2" -type f -exec sha256sum {} + >new-hashes
  sort -o old-hashes old-hashes
  sort -o new-hashes new-hashes
  comm -23 old-hashes new-hashes >changed-hashes
  cut -c 67- changed-hashes >paths
  find_files "$1" \( -type l -o -perm -100 -type f \) -print >>paths
  sort -u -o paths paths
  while IFS= read -r entry; do
    entry=${entry#./}
    path=$3$entry
    new_file=$2/$entry
    resolve_old_path "$1/$entry"
    if [ -L "$1/$entry" ] && [ -L "$new_file" ] && [ ! -e "$old_file" ] && [ ! -e "$1/$entry" ]; then
      :
    elif [ ! -e "$new_file" ] || { [ -x "$old_file" ] && [ ! -x "$new_file" ]; }; then
      report_path missing
    elif [ -d "$old_file" ]; then
      if [ -d "$new_file" ]; then queue_directories; else report_path missing; fi
    elif [ -f "$old_file" ]; then
      if [ -f "$new_file" ]; then compare_file; else report_path missing; fi
    fi
  done <paths
}

elf_magic=$(printf '\177ELF')
printf '%s\n' "${HEARTH_OLD_OUTPUTS:?}" >old-outputs
while read -r source package _; do
  old=/src/$source
  new=/pkg/$package
  queued_pairs=
  printf '%s\n' "$old" "$new" '' >directories
  while IFS= read -r old_directory && IFS= read -r new_directory && IFS= read -r prefix; do
    compare_directory "$old_directory" "$new_directory" "$prefix"
  done <directories
done <old-outputs
sort -u -o "$report" "$report"
awk '/^missing: / { is_missing = 1 } { print } END { exit is_missing }' "$report"
