#!/bin/bash
# CI: required
# Promise: U14, U15: a Hearth key is never published, and the search opens base64 (docs/sources.md, Secrets).
# Trigger: a patch adds a file with the output of `base64 publisher.key`. The `+` before each line is itself a base64 digit.
# Expected: `publish` refuses the source.
# CONTROL=1 publishes the added file instead of the patch.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/fixes_secrets.sh"
base64 "$KEY_FILE" >key.base64
if is_control; then cp key.base64 "$SOURCE/ci.patch"; else diff -u /dev/null key.base64 >"$SOURCE/ci.patch"; fi
check_publication "a patch that adds the key in base64" 'tail -n +4 ci.patch | cut -c 2- | base64 -d'
