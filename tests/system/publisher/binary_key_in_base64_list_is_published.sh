#!/bin/bash
# CI: required
# Promise: U14: the search opens base64, also if it is quoted, and refuses a DER private key (docs/sources.md, Secrets).
# Trigger: an indented JSON array has a certificate and then its RSA key, each as DER in base64. The certificate's base64 has no padding.
# Expected: `publish` refuses the source.
# CONTROL=1 writes the same array on one line.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib/fixes_secrets.sh"
openssl genrsa -out key.pem 2048 2>/dev/null || fail_setup "openssl genrsa"
for suffix in a aa aaa; do
  certificate=$(openssl req -x509 -key key.pem -subj /CN=server -set_serial 1 -outform DER \
    -addext "subjectAltName=$(seq -s, -f 'DNS:host-%g.example.org' 30),DNS:$suffix.example.org" | base64 -w0)
  [[ $certificate == *= ]] || break
done
[[ -n $certificate && $certificate != *= ]] || fail_setup "each certificate has padding"
KEY_FILE=$WORK/key.base64
openssl pkcs8 -topk8 -nocrypt -in key.pem -outform DER | base64 -w0 >"$KEY_FILE"
indent=2; is_control && indent=0
jq -n --indent $indent --arg certificate "$certificate" --rawfile key "$KEY_FILE" '{identity: [$certificate, $key]}' >"$SOURCE/server.json" || fail_setup "jq"
check_publication "a JSON array with a certificate and its key" 'jq -r ".identity[1]" server.json'
