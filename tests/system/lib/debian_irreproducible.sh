# shellcheck shell=bash source=/dev/null
. "$(dirname "${BASH_SOURCE[0]}")/debian_demo.sh"
# Makes the binary `tool` of the source tree $1 irreproducible: each build writes the monotonic clock to its file `duration`.
write_irreproducible_build() { echo "perl -MTime::HiRes -e 'print Time::HiRes::clock_gettime(1)' >files/tool/duration" >"$1/build.sh"; }
# Gives apt's client a policy whose only waiver names the operator $1.
set_apt_waiver() {
  printf 'version = 1\n[[waivers]]\nroot_key = "%s"\n' "$(hearth key show "devnet/keys/$1.key")" >"$work_directory/$1.toml"
  hearth -q --home "$apt_root/hearth" debian setup-apt --trust-file "$HEARTH_TRUST_FILE" --policy "$work_directory/$1.toml" >setup.log 2>&1 ||
    report_setup_error "setup-apt failed: $(cat setup.log)"
}
# Imports and publishes patches/demo.patch. The script passes if a command or the build refuses the patch.
publish_or_pass() {
  run_import demo || report_pass "the import refused the patch: $(cat import.log)"
  hearth -q publish collection --channel staging --wait --strict --timeout 200 >publish.log 2>&1
  case $? in
    0) ;;
    3) report_pass "the build failed: $(hearth -q logs demo --channel staging | tail -n 2)" ;;
    *) report_setup_error "publish failed: $(cat publish.log)" ;;
  esac
}
