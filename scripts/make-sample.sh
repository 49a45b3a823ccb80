#!/usr/bin/env bash
# Regenerates the demo's bundled sample: three video rungs and one audio rendition in fMP4. Needs ffmpeg and a JDK's jar.
set -euo pipefail
target=$(cd "$(dirname "$0")/.." && pwd)/app/src/main/resources/hearthcast/app/demo/sample.zip
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"

seconds=60
text() { echo "drawtext=text='$1':fontcolor=white:fontsize=h/$2:x=(w-tw)/2:y=h*$3"; }
rung() { echo "scale=-2:$1,$(text "$1p" 14 0.8)"; }
ffmpeg -nostdin -v error \
  -f lavfi -i "gradients=s=640x360:r=15:d=$seconds:n=3:c0=0x2b1055:c1=0xc2410c:c2=0x0f3d5e:speed=0.012:seed=7" \
  -f lavfi -i "aevalsrc=0.1*sin(2*PI*330*t)*exp(-8*mod(t\,2)):s=22050:d=$seconds" \
  -filter_complex "[0]format=yuv420p,$(text Hearthcast 6 0.25),$(text '%{pts\:hms}' 10 0.52),split=3[a][b][c];
    [a]$(rung 360)[high];[b]$(rung 240)[middle];[c]$(rung 144)[low]" \
  -map '[high]' -map '[middle]' -map '[low]' -map 1 \
  -c:v libx264 -preset veryslow -profile:v main -g 30 -keyint_min 30 -sc_threshold 0 \
  -b:v:0 84k -b:v:1 42k -b:v:2 20k -c:a aac -b:a 12k -fflags +bitexact \
  -f hls -hls_time 2 -hls_playlist_type vod -hls_segment_type fmp4 -hls_flags independent_segments \
  -var_stream_map 'v:0,agroup:audio,name:360p v:1,agroup:audio,name:240p v:2,agroup:audio,name:144p a:0,agroup:audio,name:audio,default:yes' \
  -master_pl_name master.m3u8 -hls_segment_filename '%v/%02d.m4s' '%v/index.m3u8'

# ffmpeg also lists the audio as a variant of its own, which players would step down to.
sed -i '/^#EXT-X-STREAM-INF/{/RESOLUTION/!{N;d}}' master.m3u8
jar --create --no-manifest --date=2026-01-01T00:00:00Z --file "$target" .
ls -l "$target"
