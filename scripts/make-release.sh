#!/usr/bin/env bash
# Packs a build, and prints the archive's path. `./hearthcast release` calls it.
# Usage: make-release.sh BUILD all|box|library OUT
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
build=$1
kind=$2
out=$3
if ! { mkdir -p -- "$out" && [[ -w $out ]]; } 2>/dev/null; then
  echo "hearthcast: cannot write to the folder $out" >&2
  exit 2
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

version=$("$build/bin/hearthcast" --version | cut -d ' ' -f 2)
platform=$(uname -s | tr '[:upper:]' '[:lower:]')-$(uname -m)
case $kind in
  all) name=hearthcast-$version-$platform ;;
  box) name=hearthcast-box-$version-$platform ;;
  library) name=hearthcast-library-$version ;;
esac
home=$work/$name
mkdir "$home"
cp "$root"/{LICENSE,NOTICE} "$home"

# The launcher, and a Java runtime for this kind of machine. Arguments go to jlink.
add_runtime() {
  mkdir "$home/jvm"
  cp -R "$root/packaging/bin" "$build/native" "$home"
  cp "$build"/jvm/{commands.conf,required.options} "$home/jvm"
  ln -s bin/hearthcast "$home/hearthcast"
  # The last four are for looking into a running process: jcmd, flight recordings, and the benchmarks' heap readings.
  local modules=java.base,java.logging,java.naming,java.net.http,java.sql,java.xml,jdk.httpserver,jdk.management,jdk.net,jdk.unsupported
  modules+=,jdk.jcmd,jdk.jfr,jdk.attach,jdk.management.agent
  echo "Making the runtime" >&2
  "$build/runtime/bin/jlink" --add-modules "$modules" --strip-java-debug-attributes --no-header-files --no-man-pages \
    --output "$home/runtime" "$@" >&2
}

# Arguments: the artifact, its kind of file, and a file with its content.
add_to_repository() {
  local file=$home/repository/hearthcast/hearthcast-$1/$version/hearthcast-$1-$version.$2
  mkdir -p "${file%/*}"
  cp "$3" "$file"
  { sha1sum <"$file" 2>/dev/null || shasum <"$file"; } | cut -d ' ' -f 1 >"$file.sha1"
}

case $kind in
  all)
    cp -R "$build"/{hearthcast.jar,lib} "$root"/packaging/{etc,grafana,prometheus} "$root"/{docs,scenarios} "$root"/*.md "$home"
    mkdir "$home/lab"
    cp -R "$root/lab/docs" "$home/lab"
    add_runtime --generate-cds-archive
    if ! "$root/scripts/archive-classes.sh" "$home" >"$work/log" 2>&1; then
      cat "$work/log" >&2
      exit 1
    fi
    ;;
  box)
    cp -R "$build"/box/* "$root/docs/box.md" "$home"
    tar -C "$root/packaging" -cf - etc/{hearthcast,sysusers.d} etc/systemd/system/hearthcast-{.service.d,box.service} |
      tar -C "$home" -xf -
    add_runtime
    ;;
  library)
    cp -R "$build/library/lib" "$build/jvm/required.options" "$root/docs/library.md" "$home"
    add_to_repository parent pom "$root/pom.xml"
    for jar in "$home"/lib/hearthcast-*-"$version".jar; do
      module=${jar##*/hearthcast-}
      module=${module%-"$version".jar}
      add_to_repository "$module" jar "$jar"
      add_to_repository "$module" pom "$root/$module/pom.xml"
    done
    ;;
esac

echo "Packing" >&2
chmod -R a+rX,u+w,go-w "$home"
tar -C "$work" --owner=0 --group=0 -czf "$work/$name.tar.gz" "$name"
mv "$work/$name.tar.gz" "$out/"
echo "$out/$name.tar.gz"
