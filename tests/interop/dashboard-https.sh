#!/usr/bin/env bash
# Serves the dashboard over HTTPS and behind nginx, and reads its feed with an XML parser.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"
enter_namespaces
export HEARTH_HOME=$PWD/home HEARTH_TRUST_FILE=network/trust.toml CURL_CA_BUNDLE=$PWD/tls.crt

openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=dashboard \
  -addext subjectAltName=IP:127.0.0.1,DNS:localhost -keyout tls.key -out tls.crt 2>/dev/null
"$HEARTH" devnet up --directory network --operators 3 >/dev/null
"$HEARTH" dashboard --listen 127.0.0.1:7700 --tls-certificate-file tls.crt --tls-key-file tls.key >/dev/null &
cat >nginx.conf <<END
daemon off; master_process off; pid $PWD/nginx.pid; events {}
http {
  access_log off; proxy_temp_path $PWD/proxy; client_body_temp_path $PWD/body;
  fastcgi_temp_path $PWD/fastcgi; uwsgi_temp_path $PWD/uwsgi; scgi_temp_path $PWD/scgi;
  server {
    listen 127.0.0.1:7701;
    location / {
      proxy_pass https://127.0.0.1:7700;
      proxy_set_header X-Forwarded-Host \$http_host;
      proxy_set_header X-Forwarded-Proto \$scheme;
    }
  }
}
END
nginx -e nginx.log -c "$PWD/nginx.conf" &

has_text() { [[ $(curl --silent --fail "$1") == *"$2"* ]]; }

# Writes the link of the first item of the feed at the origin "$1" to link.txt.
read_feed_link() {
  curl --silent --fail "$1/channels/stable/feed?packages=core,%3C%01%EF%BF%BF" >feed.xml &&
    python3 -c 'import xml.etree.ElementTree as tree; print(tree.parse("feed.xml").find("channel/item/link").text)' >link.txt 2>/dev/null
}

for origin in https://127.0.0.1:7700 http://localhost:7701; do
  wait_until has_text "$origin/" installable
  wait_until has_text "$origin/refresh.js" refreshPage
  wait_until read_feed_link "$origin"
  [ "$(cat link.txt)" = "$origin/channels/stable/packages/core?release=1" ] || report_failure "the feed at $origin links to $(cat link.txt)"
  wait_until has_text "$(cat link.txt)" 'hearth install core'
done
! curl --silent --fail http://127.0.0.1:7700/ || report_failure "the HTTPS port answers plain HTTP"
echo "the pages and the feed work over HTTPS and behind a proxy"
