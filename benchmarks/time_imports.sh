#!/usr/bin/env bash
# Usage: time_imports.sh DIRECTORY [CRATE...]
# Imports eslint, a uv.lock of about 30 packages and the named Rust programs from the configured registries, builds them on a
# devnet in the new DIRECTORY, and times each command. It needs `hearth`, uv, npm, cargo and apt.
set -euo pipefail
mkdir "${1:?expected DIRECTORY}"
cd "$1"
shift
export HEARTH_HOME=$PWD/home HEARTH_PUBLISHER_KEY_FILE=network/keys/publisher.key

# Exit status 3 is an answer: a package differs or is not covered.
time_command() {
  local TIMEFORMAT="%R s, CPU %U + %S s: $*"
  time "$@" >>output.log 2>&1 || [ $? = 3 ] || { tail output.log >&2 && exit 1; }
}

clean_up() {
  jobs -p | xargs --no-run-if-empty kill
  hearth -q devnet down --directory network >/dev/null
}

cat >pyproject.toml <<END
[project]
name = "project"
version = "1"
requires-python = ">=3.11"
dependencies = ["attrs", "flask", "httpx", "psutil", "pytest", "python-dateutil", "pyyaml", "requests", "rich", "six", "tqdm"]
END
uv lock --quiet
trap clean_up EXIT
hearth -q devnet up --directory network --operators 3 --slots 2 >/dev/null
hearth -q init --trust-file network/trust.toml --channel staging >/dev/null

for toolchain in base node; do time_command hearth import toolchain "$toolchain" --output-directory collection; done
time_command hearth import npm eslint --output-directory collection
time_command hearth import pypi --lock uv.lock --output-directory collection
time_command hearth publish collection --channel staging --wait --strict
time_command hearth install eslint
time_command hearth run eslint --version
time_command hearth export oci eslint --output-directory image
time_command hearth verify uv.lock

{ hearth -q verify uv.lock 2>/dev/null || true; } | tee verdicts.txt | tail -n 1
awk '$3 == "identical" || $3 == "equivalent" { print $1 "==" $2 }' verdicts.txt >requirements.txt
coproc hearth serve pypi --port 0 2>>output.log
read -r index_url <&"${COPROC[0]}"
time_command uv pip install --no-cache --no-deps --python python3 --default-index "$index_url" -r requirements.txt --target wheels

for crate in "$@"; do
  time_command hearth import cargo "$crate" --output-directory collection
  time_command hearth publish collection --channel staging --wait --strict
  time_command hearth install "$crate"
  time_command hearth run "$crate" --version
done
