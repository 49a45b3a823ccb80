#!/usr/bin/env bash
# Packs a build, and prints the archive's path. `./hearthcast release` calls it.
# Usage: make-release.sh BUILD OPTION..., with the options of `hearthcast release`
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
build=$1
shift

fail() {
  echo "hearthcast: $1" >&2
  exit 2
}

kind=all arch='' jdk='' out=''
while (($#)); do
  case $kind:$1 in
    all:--box | all:--library | all:--android) kind=${1#--} ;;
    *:--arch=* | *:--jdk=*) set -- "$1" "${1%%=*}" "${1#*=}" "${@:2}" ;;
    *:--arch | *:--jdk)
      [[ ${2:-} ]] || fail "$1 needs a value"
      declare "${1#--}=$2"
      shift
      ;;
    *)
      [[ -z $out && $1 != -* ]] || fail "release does not take '$1' here; see release --help"
      out=$1
      ;;
  esac
  shift
done
[[ -z $arch || $kind == box ]] || fail "--arch goes with --box"
[[ $arch =~ ^(arm64|arm32)?$ ]] || fail "--arch must be arm64 or arm32"
[[ -z $jdk || $arch == arm64 ]] || fail "--jdk goes with --arch arm64"
[[ -z $jdk ]] || { [[ -d $jdk/jmods ]] && grep -qs '^OS_ARCH="aarch64"' "$jdk/release"; } ||
  fail "$jdk is not a JDK for 64-bit ARM with a jmods folder"
out=${out:-$root/target}
{ mkdir -p -- "$out" && [[ -w $out ]]; } 2>/dev/null || fail "cannot write to the folder $out"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

version=$("$build/bin/hearthcast" --version | cut -d ' ' -f 2)
platform=$(uname -s | tr '[:upper:]' '[:lower:]')-$(uname -m)
[[ -z $arch ]] || platform=linux-$arch
case $kind in
  all) name=hearthcast-$version-$platform ;;
  box) name=hearthcast-box-$version-$platform ;;
  library | android) name=hearthcast-$kind-$version ;;
esac
home=$work/$name
mkdir "$home"
cp "$root"/{LICENSE,NOTICE} "$home"

add_launcher() {
  mkdir "$home/jvm"
  cp -R "$root/packaging/bin" "$home"
  cp "$build"/jvm/{commands.conf,required.options} "$home/jvm"
  ln -s bin/hearthcast "$home/hearthcast"
}

# The box and its libraries as one jar, for this older platform. It fails if they use anything that the platform lacks.
add_backport() {
  "$build/runtime/bin/java" -cp "$build/backport/*" hearthcast.backport.tool.Backport "$1" "$home/hearthcast.jar" "$build"/backport/*.jar
}

# The launcher, and a Java runtime, which is for this kind of machine unless the arguments to jlink name another's modules.
add_runtime() {
  add_launcher
  cp -R "$build/native" "$home"
  # The last four are for looking into a running process: jcmd, flight recordings, and the benchmarks' heap readings.
  local modules=java.base,java.logging,java.naming,java.net.http,java.sql,java.xml,jdk.management,jdk.net,jdk.unsupported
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

# Every archive has the whole manual, since its pages lean on each other. A link to anything else that the archive lacks
# becomes that file's name in the source tree, so this comes last.
add_manual() {
  local page folder rest text link target
  local pattern='\[([^][]*)\]\(([^):#]+)[^):]*\)'
  mkdir "$home/lab"
  cp -R "$root"/{docs,README.md,CHANGELOG.md} "$home"
  cp -R "$root/lab/docs" "$home/lab"
  for page in "$home"/{.,docs,lab/docs}/*.md; do
    folder=${page#"$home"/}
    folder=${folder%/*}
    rest=$(<"$page") text=''
    while [[ $rest =~ $pattern ]]; do
      link=${BASH_REMATCH[0]} target=${BASH_REMATCH[2]}
      text+=${rest%%"$link"*}
      rest=${rest#*"$link"}
      if [[ ! -e $home/$folder/$target ]]; then
        link="${BASH_REMATCH[1]} (\`$(from_root "$folder" "$target")\` in the source)"
      fi
      text+=$link
    done
    printf '%s\n' "$text$rest" >"$page"
  done
}

# Arguments: a folder of the source tree, and a path from there.
from_root() {
  local folder=$1 path=$2
  while [[ $path == ../* ]]; do
    folder=$(dirname "$folder") path=${path#../}
  done
  path=$folder/$path
  echo "${path#./}"
}

case $kind in
  all)
    cp -R "$build"/{hearthcast.jar,lib} "$root"/packaging/{etc,grafana,prometheus} "$root/scenarios" "$home"
    add_runtime --generate-cds-archive
    if ! "$root/scripts/archive-classes.sh" "$home" >"$work/log" 2>&1; then
      cat "$work/log" >&2
      exit 1
    fi
    ;;
  box)
    [[ $arch == arm32 ]] || cp -R "$build"/box/* "$home"
    tar -C "$root/packaging" -cf - etc/{hearthcast,sysusers.d} etc/systemd/system/hearthcast-{.service.d,box.service} |
      tar -C "$home" -xf -
    case $arch in
      '') add_runtime ;;
      arm64)
        if [[ -z $jdk ]]; then
          "$root/scripts/debian-root.sh" "$root/target/devices/arm64" trixie arm64 openjdk-25-jdk-headless
          jdk=$root/target/devices/arm64/root/usr/lib/jvm/java-25-openjdk-arm64
        fi
        # Debian's modules hold 630 MB of symbols.
        add_runtime --module-path "$jdk/jmods" --exclude-files='**.debuginfo'
        ;;
      arm32)
        add_backport JAVA_21
        add_launcher
        printf '%s\n' "# The device's own Java may lack some of the flags that tune JDK 25." -XX:+IgnoreUnrecognizedVMOptions \
          >>"$home/jvm/required.options"
        # Java 21 does not know that tag of its log.
        sed 's/,aot\*=off//' "$build/jvm/commands.conf" >"$home/jvm/commands.conf"
        ;;
    esac
    ;;
  android) add_backport ANDROID ;;
  library)
    cp -R "$build/library/lib" "$build/jvm/required.options" "$home"
    add_to_repository parent pom "$root/pom.xml"
    for jar in "$home"/lib/hearthcast-*-"$version".jar; do
      module=${jar##*/hearthcast-}
      module=${module%-"$version".jar}
      add_to_repository "$module" jar "$jar"
      add_to_repository "$module" pom "$root/$module/pom.xml"
    done
    ;;
esac
add_manual

echo "Packing" >&2
chmod -R a+rX,u+w,go-w "$home"
tar -C "$work" --owner=0 --group=0 -czf "$work/$name.tar.gz" "$name"
mv "$work/$name.tar.gz" "$out/"
echo "$out/$name.tar.gz"
