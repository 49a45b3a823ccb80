"""A private source repeats the publisher's token inside its MP4 files: in the licence URL of an initialisation segment's
pssh box, and in an in-band event (emsg) of a segment. No home may get the token, so `publish` must refuse the package, as it
does for the same text in a manifest. It exits with 0, and any home can read the token, even if it was named with --secret.
Control: the source repeats the token in its subtitles instead."""

from titles_lib import *

TOKEN = "k7Qx92LmZp41VtB8sWc3"


def mp4_box(kind, content):
    return (8 + len(content)).to_bytes(4, "big") + kind + content


made = W / "made"
made.mkdir()
subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=10:d=8 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 40"
    f" -f hls -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 -hls_segment_filename {made}/s%d.m4s {made}/v.m3u8".split(),
    check=True,
)
clean = {file.name: file.read_bytes() for file in made.iterdir()}
clean["text.m3u8"] = playlist(["t0.vtt", "t1.vtt"])
clean["t0.vtt"] = clean["t1.vtt"] = b"WEBVTT\n\n00:00.000 --> 00:04.000\nHello\n"
clean["master.m3u8"] = (
    b'#EXTM3U\n#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",NAME="en",URI="text.m3u8"\n'
    b'#EXT-X-STREAM-INF:BANDWIDTH=100000,SUBTITLES="s"\nv.m3u8\n'
)

# PlayReady's header is UTF-16 XML in a pssh box, which is a child of moov.
header = f"<WRMHEADER><DATA><LA_URL>https://drm.example/rights?token={TOKEN}</LA_URL></DATA></WRMHEADER>".encode("utf-16-le")
pssh = mp4_box(b"pssh", bytes(4) + bytes.fromhex("9a04f07998404286ab92e65be0885f95") + len(header).to_bytes(4, "big") + header)
moov = clean["init.mp4"].index(b"moov") - 4
with_pssh = clean["init.mp4"][:moov] + mp4_box(b"moov", clean["init.mp4"][moov + 8 :] + pssh)

# A callback event (ISO/IEC 23009-1, 5.10.4.5) comes before the fragment's index.
event = b"urn:mpeg:dash:event:callback:2015\0" + b"1\0" + (1000).to_bytes(4, "big") + bytes(12)
emsg = mp4_box(b"emsg", bytes(4) + event + f"https://ads.example/seen?token={TOKEN}".encode())
after_styp = int.from_bytes(clean["s1.m4s"][:4], "big")
with_emsg = clean["s1.m4s"][:after_styp] + emsg + clean["s1.m4s"][after_styp:]

changes = {"licence": {"init.mp4": with_pssh}, "event": {"s1.m4s": with_emsg}}
if CONTROL:
    changes = {"subtitles": {"t1.vtt": clean["t1.vtt"] + f"https://ads.example/seen?token={TOKEN}\n".encode()}}
files = {f"/{title}/{name}": body for title in changes for name, body in (clean | changes[title]).items()}
store = Store(9000, files, lambda h: f"token={TOKEN}" not in h.path and h.reply(403, b""))

cluster()
home = viewer("home").start()
up(home)


def all_that_a_home_gets(url):
    status, body = play(home, url)
    if status != 200:
        raise RuntimeError(f"{url}: {status}")
    yield url, body
    if body.startswith(b"#EXTM3U"):
        named = [urllib.parse.urljoin(url, uri) for uri in re.findall('URI="(.*?)"', body.decode())]
        for link in named + uris(url, body):
            yield from all_that_a_home_gets(link)


for title in changes:
    result = hc("publish", f"{store.url}/{title}/master.m3u8?token={TOKEN}", "--title", title, "--secret", TOKEN)
    if result.returncode and "repeats a credential" not in result.stderr:
        raise RuntimeError(result.stderr)
    got = [] if result.returncode else all_that_a_home_gets(f"/{title}/master.m3u8")
    leaks = [url for url, body in got if TOKEN.encode() in body.replace(b"\0", b"")]
    check(not leaks, f"no home gets the token from the {title}: publish exited with {result.returncode}, and it is in {leaks}")
done()
