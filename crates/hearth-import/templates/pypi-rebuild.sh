# shellcheck shell=sh
# Builds the wheel of the sdist $SOURCE_SHA256. The other sources are the wheels of its build backend.
echo "$SOURCE_SHA256  /src/archive" | sha256sum --check --strict --quiet
mkdir source
tar -xf /src/archive -C source --strip-components=1 --warning=no-timestamp
python3 -m venv --without-pip environment
run_pip() { /usr/bin/python3 -m pip --python environment/bin/python "$@" --no-index --no-deps --ignore-requires-python; }
set -- /src/*.whl
[ ! -e "$1" ] || run_pip install --quiet --no-compile "$@"
PATH=/build/environment/bin:$PATH
run_pip wheel --no-build-isolation --wheel-dir "${out:?}" ./source
