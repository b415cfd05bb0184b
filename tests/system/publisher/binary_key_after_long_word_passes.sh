#!/bin/bash
# CI: required
# Promise: U14: the search opens base64 and tar archives, and refuses a private key (docs/sources.md, Secrets).
# Trigger: a DER key in base64 follows a rule of 72 dashes, or a SHA-512 and a space. A PEM key is the pax comment of a tar member.
# Expected: each source is refused. `build` applies the search of `publish`.
# CONTROL=1 writes each key without its surroundings.
. "$(dirname "$0")/../lib/client.sh"
cd "$WORK" || exit 2
openssl genpkey -algorithm ed25519 -out key.pem || fail_setup "openssl genpkey"
key=$(openssl pkey -in key.pem -outform DER | base64 -w0)
mkdir cases
if is_control; then
  echo "$key" >cases/key.txt
  tar -czf cases/key.tar.gz key.pem || fail_setup "tar"
else
  printf '%s\n%s\n' "$(printf -- '-%.0s' {1..72})" "$key" >cases/rule.txt
  printf '%.128s %s\n' "$(sha512sum <key.pem)" "$key" >cases/hash.txt
  : >empty
  tar -czf cases/comment.tar.gz --format=pax --pax-option="comment:=$(cat key.pem)" empty || fail_setup "tar"
fi
write_import_recipe tree 1
passed_names=()
for path in cases/*; do
  rm -rf "$COLLECTION/sources/tree"; mkdir -p "$COLLECTION/sources/tree"; cp "$path" "$COLLECTION/sources/tree"
  if hearth -q build "$COLLECTION" tree >build.log 2>&1; then passed_names+=("${path##*/}"); else grep -q 'private key' build.log || fail_setup "$(cat build.log)"; fi
done
[ ${#passed_names[@]} = 0 ] || report_bug "the search passes ${passed_names[*]}"
report_pass "each source is refused"
