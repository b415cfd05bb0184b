# shellcheck shell=sh
# Packs the directory $PACKAGE_PATH of the Git commit $SOURCE_COMMIT, without the package's scripts.
git init --quiet --bare repository
git --git-dir repository index-pack --stdin </src/repository.pack
mkdir source
git --git-dir repository --work-tree source read-tree --reset -u "$SOURCE_COMMIT^{commit}"
cd "source/$PACKAGE_PATH" || exit
# npm 10 runs `prepare` despite --ignore-scripts, so the script shell does nothing.
npm pack --offline --ignore-scripts --script-shell /bin/true --silent --pack-destination "${out:?}"
