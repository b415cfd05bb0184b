#!/usr/bin/env bash
# Installs from a plain copy of a mirror with every node stopped: from a directory, from nginx,
# from nginx over TLS, and through tinyproxy by way of HTTPS_PROXY.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"
enter_namespaces
create_mirror_copy

# The client never sends loopback traffic to a proxy, so the server needs another address.
server_address=192.0.2.1 proxy_address=192.0.2.2
ip address add $server_address/32 dev lo
ip address add $proxy_address/32 dev lo
key_options=(-x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1)
openssl req "${key_options[@]}" -subj /CN=ca -keyout ca.key -out ca.pem 2>/dev/null
openssl req "${key_options[@]}" -subj /CN=mirror -keyout server.key -out server.pem -CA ca.pem -CAkey ca.key \
  -addext "subjectAltName=IP:$server_address" -addext basicConstraints=CA:FALSE 2>/dev/null
cat >nginx.conf <<CONFIG
pid $PWD/nginx.pid;
events {}
http {
  access_log $PWD/access.log;
  root $PWD/mirror;
  ssl_certificate $PWD/server.pem;
  ssl_certificate_key $PWD/server.key;
  server { listen 8080; listen 8443 ssl; }
  server { listen 8444 ssl; allow $proxy_address; deny all; }
}
CONFIG
nginx -e "$PWD/error.log" -c "$PWD/nginx.conf"
printf 'Port 3128\nListen 127.0.0.1\nBind %s\nMaxClients 200\nLogLevel Critical\n' $proxy_address >tinyproxy.conf
tinyproxy -d -c tinyproxy.conf &
wait_until bash -c ': >/dev/tcp/127.0.0.1/3128'

# Installs from source "$3" into the new client "$1", and expects exit status "$2".
check_install() {
  create_client "$1" --source "$3" --no-mirrors
  expect_status "$2" "$HEARTH" --home "$1" install app
  check_client "$1" "$(if [ "$2" = 0 ]; then echo 4; else echo 0; fi)"
}

check_install directory 0 mirror
check_install http 0 http://$server_address:8080/
[ "$("$HEARTH" --home http search lar)" = large ] || report_failure "search through nginx"
"$HEARTH" --home http install other
check_client http 5
check_install untrusted-certificate 4 https://$server_address:8443
grep -qi certificate stderr.txt || report_failure "the error does not name the certificate: $(cat stderr.txt)"
export HEARTH_CA_FILE=$PWD/ca.pem
check_install tls 0 https://$server_address:8443
check_install without-proxy 4 https://$server_address:8444
HTTPS_PROXY=http://127.0.0.1:3128 check_install proxy 0 https://$server_address:8444
echo "installed from a directory, nginx, TLS and a proxy with the log down"
