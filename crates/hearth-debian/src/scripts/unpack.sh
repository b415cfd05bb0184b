# shellcheck shell=sh disable=SC2154,SC2164,SC2013,SC2094
# Unpacks one .deb as dpkg does, with its stanza in `unpacked`. dpkg itself must unpack a package whose
# preinst acts in a first installation, or that has an interest in triggers.
for path in /pkg/*_archive /pkg/*/*/*.deb; do [ ! -f "$path" ] || file=$path; done
name=${file:-_}; name=${name##*/}; name=${name%%_*}
[ "$name" ] || exit 0
dpkg-deb -e "$file" /tmp/c
cd /tmp/c
for path in preinst triggers; do
  [ ! -f $path ] || while read -r line || [ "$line" ]; do
    case $path:$line in
      "$path:" | "$path:#"*) ;;
      *[\;\&\|\<\>\(\`]*) exit 0 ;;
      'preinst:set -'[eux]* | 'preinst:exit 0' | 'preinst:dpkg-maintscript-helper '* | triggers:activate*) ;;
      *) exit 0 ;;
    esac
  done <$path
done
{ dpkg-deb --fsys-tarfile "$file" || rm control; } | tar -xvC "$out" --quoting-style=literal >../list
list=$(cat ../list)
stanza="$(cat control)
Status: install ok unpacked"
rm control
IFS='
'
set -f
{ echo /.; for path in $list; do path=${path#.}; [ "$path" = / ] || printf '%s\n' "${path%/}"; done; } >list
if [ -f conffiles ]; then
  stanza="$stanza${IFS}Conffiles:"
  for path in $(cat conffiles); do
    [ ! -f "$out$path" ] || stanza="$stanza$IFS $path $(md5sum <"$out$path" | head -c 32)"
  done
fi
set +f
database=$out/var/lib/dpkg
mkdir -p "$database/info" "$database/unpacked"
printf '%s\n\n' "$stanza" >"$database/unpacked/$name"
case $stanza in *"${IFS}Multi-Arch: same"*) name=$name:amd64 ;; esac
for path in *; do mv "$path" "$database/info/$name.$path"; done
