#!/bin/bash
# CI: skipped, it is an open bug
# Promise: U15 (private keys are not published).
# Trigger: a program has a private key in PEM appended.
# Expected: `publish` refuses the source.
# CONTROL=1 appends it to a text file.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib/fixes_secrets.sh"
KEY_FILE=$WORK/server.pem
openssl genpkey -algorithm ed25519 -out "$KEY_FILE" || fail_setup openssl
prefix_file=$(type -P true); is_control && prefix_file=tree/notes.txt
cat "$prefix_file" "$KEY_FILE" >"$SOURCE/program"
check_publication "an ELF file" "tail -c $(wc -c <"$KEY_FILE") program"
