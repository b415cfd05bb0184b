# shellcheck shell=sh
# Installs the programs of the Cargo package $PACKAGE_PATH. Cargo checks each crate against the lock file.
mkdir vendor .cargo package
if [ -d /src/project ]; then
  cp -Rp /src/project/. package
  chmod -R u+w package
else
  tar -xf /src/archive -C package --strip-components=1 --warning=no-timestamp
fi
[ -f package/Cargo.lock ] || cat /src/Cargo.lock >package/Cargo.lock
# A `.tar` file has only the manifest of a crate that this platform does not compile.
for archive in /src/*/*.crate /src/*/*.tar; do
  case $archive in /src/project/* | *'*'*) continue ;; esac
  file_name=${archive##*/}
  directory=vendor/${file_name%.*}
  mkdir "$directory"
  tar -xf "$archive" -C "$directory" --strip-components=1 --warning=no-timestamp
  if [ "${archive##*.}" = crate ]; then
    printf '{"files":{},"package":"%.64s"}' "$(sha256sum <"$archive")" >"$directory/.cargo-checksum.json"
  fi
done
printf '[source.crates-io]\nreplace-with = "vendor"\n[source.vendor]\ndirectory = "/build/vendor"\n' >.cargo/config.toml
cargo install --offline --locked --no-track --root "${out:?}" --path "package/$PACKAGE_PATH"
# Cargo only warns.
if [ ! -d "$out/bin" ]; then
  echo "no binary target is available with the default features" >&2
  exit 1
fi
