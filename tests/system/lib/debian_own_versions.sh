# shellcheck shell=bash disable=SC2154
# Load this after debian.sh. Imports and installs then give what those of c4c34014 gave: the changelog entry of patches/demo.patch
# sets the version of the binaries, and dpkg records that version. Without HEARTH_C4C34014, the current program emulates that.
# With it, that program founds the network, imports and publishes. The first other command, such as `setup-apt`, upgrades every
# node, and later imports are emulated. That program also sets up each machine and installs its first packages.

if [ -n "${HEARTH_C4C34014:-}" ]; then
  # The method can run as _apt, which needs access to the program.
  released_program=$work_directory/hearth-c4c34014
  install "$HEARTH_C4C34014" "$released_program" || report_setup_error "cannot copy HEARTH_C4C34014"
  network_program=$released_program
fi

hearth() {
  if [[ -n ${network_program:-} && " $* " =~ \ (devnet|init|import|publish|promote)\  ]]; then
    "$network_program" "$@"
  else
    [ -z "${network_program:-}" ] || upgrade_network
    command hearth "$@"
  fi
}

# Restarts every node of the devnet with the current program.
upgrade_network() {
  local pid role directory url
  for pid in $(jq '.nodes[].pid' devnet/devnet.json); do
    kill "$pid"
    timeout 30 tail --pid="$pid" -s 0.1 -f /dev/null || report_setup_error "node $pid did not exit within 30 s"
  done
  while read -r role directory; do
    "$(type -P hearth)" node "$role" --config "$directory/../config.toml" </dev/null >>"$directory/../node.log" 2>&1 &
    child_pids+=($!)
  done < <(jq -r '.nodes[] | "\(.role) \(.data_directory)"' devnet/devnet.json)
  for url in $(jq -r '.nodes[].url // empty' devnet/devnet.json); do
    curl -fs --retry 60 --retry-delay 1 --retry-all-errors -o /dev/null "$url/health" || report_setup_error "$url is not healthy"
  done
  network_program=
}

import_sources() {
  local patch=collection/patches/demo.patch recipe=collection/debian/packages/demo.toml old_version
  if [ -n "${network_program:-}" ]; then
    run_import "$@" || report_setup_error "import failed: $(cat import.log)"
    return
  fi
  # The importer reads a placeholder, and the recipe is then given the real patch.
  if grep -qs '^+++ [^/]*/debian/changelog' $patch; then
    mv $patch collection/own.patch
    printf '# placeholder %s\n--- /dev/null\n+++ b/file\n@@ -0,0 +1 @@\n+text\n' "$(sha256sum <collection/own.patch)" >$patch
  fi
  run_import "$@" || report_setup_error "import failed: $(cat import.log)"
  grep -qs '^# placeholder' $patch || return 0
  sed -i 's|patches/demo.patch|own.patch|' $recipe
  old_version=$(sed -n 's/^ demo (\(.*\)) .*/\1/p' collection/own.patch | head -n 1)
  if grep -qF "version = \"$old_version+patch" $recipe; then sed -i 's/^sources\.versionless_patch/sources.patch/' $recipe; fi
  grep -q 'apply_patch /src/patch' collection/debian/template.toml ||
    sed -i 's|if \[ -f /src/versionless_patch \]; then apply|if [ -f /src/patch ]; then apply_patch /src/patch; fi; &|' collection/debian/template.toml
}

# Installs the packages. Unless HEARTH_C4C34014 is set, the instance of another architecture keeps its revision.
install_packages() {
  local method=$apt_root/hearth/methods/hearth history name version stem files=()
  if [ -n "${HEARTH_C4C34014:-}" ] && [ ! -s "$apt_root/var/lib/dpkg/status" ]; then
    rm -r "$apt_root/hearth"
    rm -f "$apt_root"/var/lib/apt/lists/*_hearth_staging_*
    "$released_program" -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --channel staging >/dev/null ||
      report_setup_error "setup-apt of c4c34014 failed"
    update_apt_lists
  fi
  apt-get install -y "$@" >install.log 2>&1 || report_setup_error "apt-get install failed: $(tail -n 5 install.log)"
  ln -sf "$(type -P hearth)" "$method"
  history=$(echo "$apt_root"/hearth/apt/data/builds-1/*/staging.json)
  while read -r name version stem; do
    [ "$(get_installed_version "$name")" = "$version" ] || continue
    files+=("$work_directory/$stem.deb")
    printf '600 URI Acquire\nURI: hearth:%s/hearth/staging/%s.deb\nFilename: %s\n\n' "$apt_root" "$stem" "${files[-1]}" | "$method" >method.log
  done < <(jq -r '.demo // {} | to_entries[] | .key as $name | .value.builds[] | select(.base_version and .offer) |
    "\($name) \(.apt_version) \(.offer.sequence)_demo_\($name)"' "$history")
  ((${#files[@]})) || return 0
  dpkg --root="$apt_root" --log=/dev/null --auto-deconfigure --install "${files[@]}" >dpkg.log 2>&1 || report_setup_error "dpkg failed: $(cat method.log dpkg.log)"
  jq '.[][] |= (del(.offered_version) | .builds[] |= if .base_version then .apt_version = .built_version | del(.base_version) else . end)' "$history" >history.json
  cat history.json >"$history"
}
