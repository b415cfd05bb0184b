#!/usr/bin/env bash
# Prints what one more trivial build costs `hearth build` if an input has FILE_COUNT files in directories of 100.
# Usage: large_input.sh NEW_DIRECTORY FILE_COUNT
set -euo pipefail

mkdir "$1"
cd "$1"
export HEARTH_HOME=$PWD/home
mkdir -p collection/sources/root/bin
cp -L /bin/sh collection/sources/root/bin/
ldd /bin/sh | grep -o '/[^ ]*' | xargs cp -L --parents -t collection/sources/root
for ((index = 0; index < $2; index++)); do
    ((index % 100)) || mkdir -p "collection/sources/input/$((index / 100))"
    echo "$index" >"collection/sources/input/$((index / 100))/$index"
done
for name in root input; do
    printf '[[package]]\nname = "%s"\nimport.path = "sources/%s"\n' $name $name >collection/$name.toml
done

# Usage: time_builds BUILD_COUNT. Prints the elapsed and the CPU seconds of a chain of new builds.
time_builds() {
    local index dependency='' TIMEFORMAT='%R %U %S'
    for ((index = 1; index <= $1; index++)); do
        printf '[[package]]\nname = "app%s"\nbuild_dependencies = ["input"%s]\n' $index "$dependency"
        # shellcheck disable=SC2016
        printf 'command = { root = "root", script = "echo %s >$out/file" }\n' "$EPOCHREALTIME"
        dependency=", \"app$index\""
    done >collection/apps.toml
    { time hearth --quiet build collection "app$1" >/dev/null 2>&3; } 3>&2 2>&1 | awk '{ print $1, $2 + $3 }'
}

time_builds 1 >/dev/null
for _ in 1 2 3; do
    echo "$(time_builds 1) $(time_builds 21)" |
        awk '{ printf "first build %.2f s, %.2f s of CPU; each further one %.2f s, %.2f s of CPU\n", $1, $2, ($3 - $1) / 20, ($4 - $2) / 20 }'
done
