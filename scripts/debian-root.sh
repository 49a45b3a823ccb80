#!/usr/bin/env bash
# Unpacks Debian's packages, with all that they need, into DIR/root, unless it has done so before. It installs nothing, and
# uses this host's mirror. DIR/apt.conf serves later calls of apt-get.
# Usage: debian-root.sh DIR SUITE ARCH PACKAGE...
set -euo pipefail
mkdir -p "$1"/{lists/partial,cache/archives/partial,none,root}
dir=$(realpath "$1") suite=$2 arch=$3
shift 3
[[ $(cat "$dir/unpacked" 2>/dev/null) != "$suite $arch $*" ]] || exit 0

# shellcheck disable=SC2016 # apt's own variable
mirror=$(apt-get indextargets --no-release-info --format '$(REPO_URI)' 2>/dev/null | grep -E '/debian/?$' | sed -n 1p) || true
if [[ -z $mirror ]]; then
  echo "hearthcast: only a Debian host can fetch $*" >&2
  exit 2
fi
echo "Fetching $* for $arch" >&2
for kind in deb deb-src; do
  echo "$kind [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg] $mirror $suite main"
done >"$dir/sources.list"
: >"$dir/status"
cat >"$dir/apt.conf" <<END
APT::Architecture "$arch"; APT::Architectures { "$arch"; }; APT::Install-Recommends "false"; APT::Sandbox::User "$(id -un)";
Dir::State "$dir"; Dir::State::status "$dir/status"; Dir::Cache "$dir/cache";
Dir::Etc::sourcelist "$dir/sources.list"; Dir::Etc::sourceparts "$dir/none";
END
export APT_CONFIG=$dir/apt.conf
apt-get update -qq >&2
apt-get install -y -qq --download-only "$@" >&2
for package in "$dir"/cache/archives/*.deb; do dpkg-deb -x "$package" "$dir/root"; done
[[ -e $dir/root/lib ]] || ln -s usr/lib "$dir/root/lib"
# The JDK links to its settings in /etc.
find "$dir/root" -type l -lname '/*' ! -lname "$dir/*" | while read -r link; do ln -sfn "$dir/root$(readlink "$link")" "$link"; done
echo "$suite $arch $*" >"$dir/unpacked"
