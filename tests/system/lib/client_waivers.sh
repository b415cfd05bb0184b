# shellcheck shell=bash disable=SC1091,SC2016
# Extends the client's libraries. Exit statuses: 0 passed, 1 the bug exists, 2 set-up error.
. "$(dirname "${BASH_SOURCE[0]}")/client_variants.sh"
# Publishes the local `lib`, its local dependent `application`, and its accepted dependents `plugin` and `extension`.
# Sets FIRST_OPERATOR and SECOND_OPERATOR to operators that built `lib`.
publish_local_library() {
  write_root_package date
  write_command_recipe lib 1 'mkdir $out/include; date +%s%N >$out/include/abi' 'skip_serial = true'; use_isolated_profile lib
  write_abi_checking_recipe lib
  for name in plugin extension; do write_source_file $name/data $name; write_import_recipe $name 1 'runtime_dependencies = ["lib"]'; done
  publish_collection stable; sleep 5
  read -r FIRST_OPERATOR SECOND_OPERATOR < <(run_publisher --json why lib --channel stable | jq -r '[.outputs[:2][].operators[0]] | join(" ")')
  [[ -n $FIRST_OPERATOR && -n $SECOND_OPERATOR ]] || fail_setup "lib has fewer than two variants"
}
# Stores a policy with a waiver for each operator in the arguments.
set_waivers() {
  for operator in "$@"; do printf '[[waivers]]\nroot_key = "%s"\n' "$(get_root_key "$operator")"; done >"$WORK/policy.toml"
  init_client --policy "$WORK/policy.toml"
}
# Prints the id of the installed output of package $1.
get_installed_id() { hearth --json list --all | jq -r --arg name "$1" '.[] | select(.name == $name).output.id'; }
# Revokes the builder key of the variant of `lib` that the stored policy selects, which belongs to operator $1.
revoke_waived_key() {
  local builder_key; builder_key=$(hearth export lib --profile empty | jq -r '.predicate.runDetails.byproducts[0].annotations.key')
  run_publisher operator --root-key "$NET/keys/$1.key" revoke "$builder_key" >/dev/null || fail_setup revoke
}
# Waives both operators, and makes a copy of a mirror the only source. Without CONTROL=1, it lacks the first operator's variant.
use_source_without_first_variant() {
  set_waivers "$FIRST_OPERATOR" "$SECOND_OPERATOR"
  local blob_id; blob_id=$(hearth export lib | jq -r '.subject[0].digest.blake3')
  sleep 1; copy_mirror "$WORK/mirror-copy"
  is_control || [ -n "$(find "$WORK/mirror-copy" -type f -name "*${blob_id:4}*" -print -delete)" ] || fail_setup "the copy lacks blob $blob_id"
  init_client --source "$WORK/mirror-copy" --no-mirrors
}
