#!/bin/bash
# Usage: compare.sh COLLECTION python|go RESULT_DIRECTORY [NAME...]
#
# Runs a test suite with the root of a collection from prepare.sh: outside Hearth, in a container
# without a network, and then as a sealed build. Prints each module that passes only outside.
# An existing RESULT_DIRECTORY/outside is reused. Needs bubblewrap and jq.
set -euo pipefail
suites=$(cd "$(dirname "$0")" && pwd)
collection=$1 suite=$2 results=${3:?usage: compare.sh COLLECTION python|go RESULT_DIRECTORY [NAME...]}
shift 3
job_count=${JOB_COUNT:-4}
root=$collection/sources/toolchain

if [ ! -d "$results/outside" ]; then
  mkdir -p "$results"/{outside,build,tmp}
  bwrap --unshare-all --die-with-parent --new-session --uid 1000 --gid 1000 --cap-drop ALL --hostname localhost \
    --ro-bind "$root/usr" /usr --ro-bind "$root/etc" /etc --symlink usr/bin /bin --symlink usr/lib /lib \
    --symlink usr/lib64 /lib64 --proc /proc --dev /dev --ro-bind /sys /sys --dir /var/tmp \
    --bind "$results/tmp" /tmp --bind "$results/build" /build --bind "$results/outside" /output \
    --ro-bind "$suites/run-suite.sh" /run-suite.sh --chdir /build \
    env -i PATH=/usr/bin HOME=/build LC_ALL=C TZ=UTC SOURCE_DATE_EPOCH=1704067200 JOBS="$job_count" \
    sh /run-suite.sh "$suite" /output "$@" < /dev/null
  chmod -R u+rwX "$results"/{build,tmp}
  rm -rf "${results:?}"/{build,tmp}
fi

cp "$suites/run-suite.sh" "$collection/sources"
cat > "$collection/$suite-tests.toml" <<END
[[package]]
name = "$suite-tests"
command.root = "toolchain"
command.script = "sh /src/runner $suite \$out $*"
command.sources.runner.path = "sources/run-suite.sh"
command.seal.cpu_count = $job_count
END
output=$("${HEARTH:-hearth}" build "$collection" "$suite-tests" --rebuild --json --quiet | jq -r '.[0].path')
ln -sfn "$output" "$results/sealed"

outside_count=0 sealed_count=0
for path in "$results"/sealed/*.status; do
  name=${path##*/}
  [ "$(< "$results/outside/$name")" = 0 ] || continue
  outside_count=$((outside_count + 1))
  if [ "$(< "$path")" = 0 ]; then
    sealed_count=$((sealed_count + 1))
  else
    echo "${name%.status}: exit status $(< "$path")"
  fi
done
echo "$sealed_count of the $outside_count that pass outside pass sealed"
