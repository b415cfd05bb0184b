# shellcheck shell=sh disable=SC2154
# apt runs this at the end of an update, while it holds the lock of its lists. The method has read the archive's previous lists, so
# the channel is updated again if those have changed. The inode and birth time identify a list that was deleted and fetched again.
eval "$(apt-config shell lists Dir::State::lists/d sources Dir::Etc::sourceparts/d)"
state=$(find "$lists" -maxdepth 1 -name '*_dists_*' \( -name '*Release' -exec cksum {} + -o -exec stat -c '%n %i %w' {} + \) | sort)
[ "$state" != "$(cat "$0.state" 2>/dev/null)" ] || exit 0
printf '%s\n' "$state" >"$0.state" || exit
# `apt modernize-sources` replaces the first file with the second.
source="$sources"00-hearth.list
[ -f "$source" ] || source="$sources"00-hearth.sources
apt-get update -qq -c "$0.conf" -o Debug::NoLocking=1 -o APT::Get::List-Cleanup=0 -o Dir::Cache::pkgcache= -o Dir::Cache::srcpkgcache= \
  -o Dir::Etc::sourceparts=/dev/null -o Dir::Etc::sourcelist="$source" 2>&1 | grep "^W: .* archive's " >&2
