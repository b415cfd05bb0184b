#!/usr/bin/env bash
# Builds the release archive in OUTPUT_DIRECTORY (default: dist) and prints its path.
# With $HEARTH set, packs that binary instead of building one.
set -euo pipefail
output_directory=$(realpath -m "${1:-$(dirname "$0")/../dist}")
cd "$(dirname "$0")/.."

if [ -z "${HEARTH:-}" ]; then
  cargo build --locked --profile dist --package hearth
  HEARTH=${CARGO_TARGET_DIR:-target}/dist/hearth
fi
name=hearth-$("$HEARTH" --version | cut -d ' ' -f 2)-$(uname -m)-linux
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
root=$staging_directory/$name

install -D --strip "$HEARTH" "$root/hearth"
cp -r README.md ARCHITECTURE.md CHANGELOG.md LICENSE-APACHE LICENSE-MIT docs examples packaging/{prometheus,systemd} "$root"
mkdir -p "$root/completions" "$output_directory"
for shell in bash fish zsh; do
  "$HEARTH" completions "$shell" >"$root/completions/hearth.$shell"
done
tar --create --gzip --sort=name --owner=0 --group=0 --numeric-owner --mtime=@0 --mode=go=u,go-w \
  --directory "$staging_directory" --file "$output_directory/$name.tar.gz" "$name"
(cd "$output_directory" && sha256sum "$name.tar.gz" >"$name.tar.gz.sha256")
echo "$output_directory/$name.tar.gz"
