# shellcheck shell=sh
# Fails unless each new package under /pkg offers all that its old outputs offer at run time.
report=${out:?}/report
: >"$report"

# Prints the soname and the exported symbols of the file $1. If $2 is 1, a default version is also
# listed without its version, because it satisfies a reference that has none.
list_symbols() {
  readelf --wide --dynamic --dyn-syms "$1" >elf
  awk -v is_new="$2" '
    /\(SONAME\)/ { print "soname", $NF }
    $1 ~ /^[0-9]+:$/ && $5 != "LOCAL" {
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

is_elf() { [ -f "$1" ] && [ "$(od -An -N4 -tx1 "$1")" = ' 7f 45 4c 46' ]; }

# Compares the shared library $path of $package.
compare_library() {
  old_file=$old/$path
  if [ -L "$old_file" ]; then
    target=$(readlink "$old_file")
    case $target in "$new"/*) old_file=$old${target#"$new"} ;; esac
  fi
  is_elf "$old_file" || return 0
  list_symbols "$old_file" 0 >old-symbols
  : >new-symbols
  if is_elf "$new/$path"; then list_symbols "$new/$path" 1 >new-symbols; fi
  comm -23 old-symbols new-symbols >missing-symbols
  while IFS= read -r line; do printf 'missing: %s/%s: %s\n' "$package" "$path" "$line"; done <missing-symbols >>"$report"
}

# Runs `find` in the directory $1 with the further arguments, without documentation and debug data.
find_files() (
  cd "$1" || exit
  shift
  find . \( -path ./share/doc -o -path ./share/gtk-doc -o -path ./share/info -o -path ./share/man \
    -o -path ./lib/debug \) -prune -o "$@"
)

printf '%s\n' "${HEARTH_OLD_OUTPUTS:?}" >old-outputs
while read -r source package _; do
  old=/src/$source
  new=/pkg/$package
  find_files "$old" -type f -exec sha256sum {} + >old-hashes
  find_files "$new" -type f -exec sha256sum {} + >new-hashes
  sort -o old-hashes old-hashes
  sort -o new-hashes new-hashes
  comm -23 old-hashes new-hashes | cut -c 67- >paths
  find_files "$old" \( -type l -o -perm -100 -type f \) -print >>paths
  sort -u -o paths paths
  while IFS= read -r path; do
    path=${path#./}
    if [ -L "$old/$path" ] && [ -L "$new/$path" ] && [ ! -e "$old/$path" ]; then
      :
    elif [ ! -e "$new/$path" ] || { [ -x "$old/$path" ] && [ ! -x "$new/$path" ]; }; then
      printf 'missing: %s/%s\n' "$package" "$path" >>"$report"
      continue
    fi
    case /$path in
      *.so | *.so.*) if [ -L "$old/$path" ] || ! cmp -s "$old/$path" "$new/$path"; then compare_library; fi ;;
      */include/* | *.a | *.o) cmp -s "$old/$path" "$new/$path" || printf 'embeddable: %s/%s\n' "$package" "$path" >>"$report" ;;
    esac
  done <paths
done <old-outputs
sort -u -o "$report" "$report"
awk '/^missing: / { is_missing = 1 } { print } END { exit is_missing }' "$report"
