#!/usr/bin/env bash
# Writes HOME/jvm/classes.jsa for a build in the folder HOME: the classes that a short command loads, ready to be mapped.
# compact.jsa has them in the object layout of schedulers and origins.
# Usage: archive-classes.sh HOME
set -euo pipefail
home=$1
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

HEARTHCAST_JAVA_OPTS='' "$home/bin/hearthcast" init --cluster "$work/cluster"
# None of that cluster's servers is running, so this fails, having loaded most of what a client needs.
(cd "$work" && HEARTHCAST_JAVA_OPTS=-XX:DumpLoadedClassList=classes "$home/bin/hearthcast" status --cluster cluster) || true
dump() {
  "$home/runtime/bin/java" "@$home/jvm/required.options" "${@:2}" -Xshare:dump -XX:SharedClassListFile="$work/classes" \
    -XX:SharedArchiveFile="$work/$1" -cp "$home/hearthcast.jar"
}
dump compact.jsa -XX:+UseCompactObjectHeaders &
dump classes.jsa
wait $!
mv "$work"/*.jsa "$home/jvm"
