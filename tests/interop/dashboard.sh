#!/usr/bin/env bash
# Loads every dashboard page in Chromium, with markup in a description, a release message and a log.
# With $SCREENSHOT_DIRECTORY set, also saves a picture of each page there.
set -euo pipefail
# shellcheck source=tests/interop/lib/client.sh
source "$(dirname "$0")/lib/client.sh"
enter_namespaces

directory=$PWD
export TMPDIR=$directory HEARTH_HOME=$directory/home HEARTH_TRUST_FILE=network/trust.toml
export HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

start_dashboard() {
  rm -f url.fifo && mkfifo url.fifo
  "$HEARTH" dashboard --listen 127.0.0.1:0 >url.fifo &
  dashboard_pid=$!
  read -r url <url.fifo
}

browser_options=(--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
  --disable-component-update --disable-sync)
[ "$(id -u)" -ne 0 ] || browser_options+=(--no-sandbox)

# Starts a WebDriver session with a screen of 390 px, whose page stays open between the checks.
start_browser() {
  # With --port=0 it takes a free IPv6 port, and fails if an IPv4 connection uses the same one.
  chromedriver --port=9515 >driver.log &
  wait_until grep 'started successfully' driver.log
  local driver_url=http://127.0.0.1:9515
  session_url=$driver_url/session/$(
    jq -n '{capabilities: {alwaysMatch: {"goog:chromeOptions": {args: $ARGS.positional,
      mobileEmulation: {deviceMetrics: {width: 390, height: 844}}}}}}' --args -- "${browser_options[@]}" |
      curl -sf --json @- "$driver_url/session" | jq -r .value.sessionId
  )
}

open_page() { jq -n --arg url "$url$1" '{$url}' | curl -sf --json @- "$session_url/url" >/dev/null; }

# Succeeds if the JavaScript expression "$1" is true in the open page.
check_expression() {
  jq -n --arg script "return $1" '{$script, args: []}' | curl -sf --json @- "$session_url/execute/sync" |
    jq -e '.value == true' >/dev/null
}

shows_text() { check_expression "document.body.innerText.includes('$1')"; }

# load_page NAME PATH writes the DOM that Chromium builds to NAME.html.
load_page() {
  local options=("${browser_options[@]}" "--user-data-dir=$directory/chromium" "--window-size=1200,860")
  [ -z "${SCREENSHOT_DIRECTORY:-}" ] || options+=("--screenshot=$SCREENSHOT_DIRECTORY/$1.png")
  timeout 60 chromium "${options[@]}" --dump-dom "$url$2" >"$1.html" 2>/dev/null
  if grep -qE '<(script|img)' <(sed 's|<script src="/refresh.js" defer="">||' "$1.html"); then
    report_failure "page $2 contains an injected element"
  fi
}

expect_text() {
  grep -qF -- "$2" "$1.html" || report_failure "page $1 lacks $2: $(cat "$1.html")"
}

# find_link NAME PATTERN prints the first link of page NAME whose target matches PATTERN.
find_link() {
  grep -oE "href=\"[^\"]*$2[^\"]*\"" "$1.html" | sed -n '1s/href="\(.*\)"/\1/p'
}

has_text() { [[ $(curl -s "$url$1") == *"$2"* ]]; }

"$HEARTH" devnet up --directory network >/dev/null
start_dashboard
wait_until has_text / installable
start_browser
open_page /
field="document.querySelector('input[type=search]')"
check_expression "$field.focus(), document.execCommand('insertText', false, 'half typed')"

markup='<script>alert(1)</script><img src=x>'
escaped='&lt;script&gt;alert(1)&lt;/script&gt;&lt;img src=x&gt;'
install -D "$(command -v busybox)" network/collection/sources/shell/bin/sh
cat >network/collection/markup.toml <<TOML
[[package]]
name = "shell"
import = { path = "sources/shell" }

[[package]]
name = "a_name_that_is_far_too_long_for_one_line_of_a_narrow_screen_and_has_no_hyphen"
description = "A package whose build succeeds"
command = { root = "shell", script = "echo compiled; echo >\$out/file" }

[[package]]
name = "broken"
description = "$markup"
command = { root = "shell", script = "echo 'error: $markup'; echo 'in \\u001b[31mred\\u001b[0m'; exit 1" }
TOML
sed -i 's/"1.0"/"2.0"/' network/collection/core.toml
"$HEARTH" publish network/collection --channel stable --message "$markup" --wait --timeout 120 >/dev/null
wait_until has_text / '<b>19</b>installable'
wait_until has_text / '<b>1</b>failed'

# The page that was opened on the idle network has followed the rebuild, and kept the typed text.
wait_until shows_text '19\ninstallable'
check_expression "$field.value == 'half typed' && document.activeElement == $field" ||
  report_failure "a refresh cleared the search field"
for path in / /channels/stable /channels/stable/{disputes,failures,releases/2,packages/{clock,broken/history},watch?packages=broken} \
  /operators{,/operator-1} /cluster /trends; do
  open_page "$path"
  check_expression "[...document.querySelectorAll('html, .table, pre')].every(each => each.scrollWidth <= 390)" ||
    report_failure "page $path is wider than 390 px"
done

# A refresh keeps the selected text, and then the focused link.
open_page /channels/stable/releases
link="document.querySelector('#content a[href\$=\"/1\"]')"
check_expression "$link.focus(), getSelection().selectAllChildren($link), true"
check_expression "document.querySelector('#content').append('outdated'), true"
wait_until shows_text 'Updates wait while text is selected'
check_expression "getSelection().toString() == 'release 1' && (getSelection().empty(), true)" || report_failure "a refresh dropped the selection"
wait_until check_expression "!document.body.innerText.includes('outdated')"
check_expression "document.activeElement == $link" || report_failure "a refresh dropped the focus"

load_page overview /
expect_text overview "$escaped"
expect_text overview '<b>2</b>needs a local build'
expect_text overview 'The rebuild finished'
load_page search '/search?name=Regular+library'
expect_text search '>regex</a>'
load_page history /channels/stable/releases
expect_text history "$escaped"
load_page comparison "$(find_link history /releases/)"
expect_text comparison 'core</a></td><td data-label="Change">recipe</td>'
[[ $(sed 's/<tr/\n/g' comparison.html | grep -F '>core</a>') == *'"Before"'*'>1.0<'*'"After"'*'>2.0<'* ]] ||
  report_failure "the comparison does not show core going from version 1.0 to 2.0"
load_page missing /channels/stable/packages/absent
expect_text missing '<h1>Not Found</h1>'
load_page packages '/channels/stable?name=BRO&status=failed'
expect_text packages "$escaped"
load_page failed "$(find_link packages /packages/)"
load_page log "$(find_link failed /logs/)"
expect_text log "$escaped"
expect_text log 'in red'
expect_text log 'Build log of broken'
wait_until has_text /channels/stable/failures "error: $escaped"
load_page failures '/channels/stable/failures?text=alert'
expect_text failures "error: $escaped"
load_page watch '/channels/stable/watch?packages=broken,c*,%3Cimg%3E'
expect_text watch "error: $escaped"
wait_until has_text /channels/stable/packages/core/history '>2.0<'
load_page changes /channels/stable/packages/core/history
curl -sf "$url/channels/stable/feed?packages=broken,core" >feed.xml
python3 -c '
import feedparser
feed = feedparser.parse("feed.xml")
assert feed.version == "rss20" and not feed.bozo, feed
assert len({entry.id for entry in feed.entries}) == len(feed.entries), feed.entries
assert any(entry.title.startswith("core 2.0: ") for entry in feed.entries), feed.entries
assert any("error: &lt;" in entry.summary for entry in feed.entries), feed.entries
' || report_failure "a feed parser does not read the expected items"
for period in hour day month year; do
  load_page trends "/trends?period=$period"
  expect_text trends '<rect'
done
load_page disputes /channels/stable/disputes
load_page disputed "$(find_link disputes /packages/time)"
expect_text disputed '<h1>timestamped</h1>'
load_page diff "$(find_link disputed /diff/)"
expect_text diff data
expect_text diff /operators/operator-
load_page operators /operators
expect_text operators operator-4
load_page operator "$(find_link disputed /operators/)"
expect_text operator 'badge online'
[[ $(<operator.html) == *'<h2>Builds ('[1-9]*'href="/actions/'* ]] ||
  report_failure "the operator's page lists none of its builds"
load_page accepted /channels/stable/packages/core
expect_text accepted 'hearth install core'
action_path=$(find_link accepted /actions/)
load_page action "$action_path"
expect_text action 'badge accepted'

# A restarted dashboard answers 503 or "accepted", and nothing in between.
kill "$dashboard_pid"
wait "$dashboard_pid"
wait_until shows_text 'the dashboard does not answer'
start_dashboard
curl -sf --retry 100 --retry-delay 1 --retry-max-time 60 "$url$action_path" >restarted.html
expect_text restarted 'badge accepted'

open_page /
kill "$(jq '[.nodes[] | select(.role == "mirror")][0].pid' network/devnet.json)"
wait_until shows_text 'Unhealthy nodes: 1'
wait_until has_text /cluster unhealthy
load_page cluster /cluster
expect_text cluster leader

# Without builders, the pages say what a release waits for.
jq '.nodes[] | select(.role == "builder").pid' network/devnet.json | xargs kill
sed -i 's/"2.0"/"3.0"/' network/collection/core.toml
"$HEARTH" publish network/collection --channel stable >/dev/null
wait_until has_text / 'Only 0 of 5 operators are online'
wait_until has_text / 'Waiting for'
load_page stalled /
load_page waiting /channels/stable/packages/hello
expect_text waiting '<dt>Waiting for</dt>'

# Without the log, no page claims to be current.
jq '.nodes[] | select(.role == "log").pid' network/devnet.json | xargs kill
wait_until has_text / 'The current status is not known'
load_page unknown /channels/stable/packages/hello
expect_text unknown '/refresh.js'
