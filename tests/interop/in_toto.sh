#!/usr/bin/env bash
# Needs: host network
# Checks that the in-toto project's library accepts `hearth export`, and that OpenSSL, through
# Python's cryptography, verifies the witnesses' signatures in it.
set -euo pipefail
# shellcheck source=tests/interop/lib/common.sh
source "$(dirname "$0")/lib/common.sh"

work_directory=$(mktemp -d)
devnet=$work_directory/devnet
trap '"$HEARTH" devnet down --directory "$devnet" >/dev/null || true; chmod -R u+w "$work_directory"; rm -rf "$work_directory"' EXIT

python3 -m venv "$work_directory/python"
"$work_directory/python/bin/pip" install --quiet in-toto-attestation==0.9.3 cryptography
check_statement() {
  "$work_directory/python/bin/python" "$(dirname "$0")/in_toto/check_statement.py" "$@"
}

export HEARTH_HOME=$work_directory/home
"$HEARTH" devnet up --directory "$devnet" >/dev/null
"$HEARTH" init --trust-file "$devnet/trust.toml"
"$HEARTH" export hello >"$work_directory/statement.json"
# The output of `hello` is its source tree.
blob_id=$("$HEARTH" hash "$devnet/collection/sources/hello")
check_statement hello "$blob_id" <"$work_directory/statement.json"

if sed 's/"runDetails"/"runDetail"/' "$work_directory/statement.json" | check_statement hello "$blob_id" 2>/dev/null; then
  report_failure "the checker accepted a statement with an unknown field"
fi
echo "in-toto accepts the statement"
