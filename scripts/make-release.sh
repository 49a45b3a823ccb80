#!/usr/bin/env bash
# Packs a build with a Java runtime for this kind of machine, and prints the archive's path. `./hearthcast release` calls it.
# Usage: make-release.sh BUILD OUT
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
build=$1
out=$2
if ! { mkdir -p -- "$out" && [[ -w $out ]]; } 2>/dev/null; then
  echo "hearthcast: cannot write to the folder $out" >&2
  exit 2
fi
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

name=$("$build/bin/hearthcast" --version | tr ' ' -)-$(uname -s | tr '[:upper:]' '[:lower:]')-$(uname -m)
home=$work/$name
mkdir -p "$home/jvm"
cp -R "$build"/{hearthcast.jar,lib} "$root"/packaging/* "$root"/{docs,scenarios,LICENSE,NOTICE} "$root"/*.md "$home"
cp "$build"/jvm/{commands.conf,required.options} "$home/jvm"
ln -s bin/hearthcast "$home/hearthcast"

# The last four are for looking into a running process: jcmd, flight recordings, and the benchmarks' heap readings.
modules=java.base,java.logging,java.naming,java.net.http,java.sql,jdk.httpserver,jdk.management,jdk.net,jdk.unsupported
modules+=,jdk.jcmd,jdk.jfr,jdk.attach,jdk.management.agent
echo "Making the runtime" >&2
"$build/runtime/bin/jlink" --add-modules "$modules" --strip-java-debug-attributes --no-header-files --no-man-pages \
  --generate-cds-archive --output "$home/runtime" >&2
if ! "$root/scripts/archive-classes.sh" "$home" >"$work/log" 2>&1; then
  cat "$work/log" >&2
  exit 1
fi

echo "Packing" >&2
chmod -R a+rX,u+w,go-w "$home"
tar -C "$work" --owner=0 --group=0 -czf "$work/$name.tar.gz" "$name"
mv "$work/$name.tar.gz" "$out/"
echo "$out/$name.tar.gz"
