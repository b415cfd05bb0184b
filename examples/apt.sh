# shellcheck shell=bash
# Runs apt-get against Debian 12 with private state, so that it needs no root and installs nothing.
# Source this file, call open_private_apt, and then run_apt.

# Uses the Debian mirror that this machine's apt is configured with, or $DEBIAN_MIRROR.
open_private_apt() {
  apt_directory=$(mktemp -d)
  trap 'rm -rf "$apt_directory"' EXIT
  local mirror=${DEBIAN_MIRROR:-}
  if [ -z "$mirror" ]; then
    # shellcheck disable=SC2016 # apt expands the fields.
    mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI) $(RELEASE) $(COMPONENT)' |
      awk '!found && $1 ~ /\/debian\/?$/ && $2 ~ /^(bookworm|trixie|forky|sid|stable|testing|unstable)$/ && $3 == "main" { print $1; found = 1 }')
  fi
  if [ -z "$mirror" ]; then
    echo "error: apt has no source for Debian; set DEBIAN_MIRROR to a mirror's URL" >&2
    return 1
  fi
  mkdir -p "$apt_directory"/{lists/partial,cache/archives/partial}
  # With an empty status file, apt resolves every dependency instead of only the missing ones.
  touch "$apt_directory/status"
  local type
  for type in deb deb-src; do
    echo "$type [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror bookworm main"
  done > "$apt_directory/sources.list"
  run_apt update
}

run_apt() {
  apt-get -qq \
    -o APT::Sandbox::User="$(id -un)" \
    -o Debug::NoLocking=true \
    -o Dir::Cache="$apt_directory/cache" \
    -o Dir::Etc::SourceList="$apt_directory/sources.list" \
    -o Dir::Etc::SourceParts=/dev/null \
    -o Dir::State::Lists="$apt_directory/lists" \
    -o Dir::State::status="$apt_directory/status" \
    "$@"
}
