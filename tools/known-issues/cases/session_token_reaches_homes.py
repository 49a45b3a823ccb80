"""nginx admits the publisher by a header, and writes a token into its playlist's URIs, as CDNs do. With `side`, a chapters file's
links have the token that the publisher gave. Homes read the token, and it opens the source.
Without `side`, a cue repeats the token of the segments' URIs. With `control`, nothing repeats it."""
from sources2_lib import *
TOKEN = "k7Qw2ZxP9mVb4TnR8sLd"; SIDE = "side" in sys.argv; film = WWW / "film"; mark = "none" if CONTROL else "@TOKEN@"
sh(film, f"{FFMPEG} {PICTURE} -t 6 {H264} -b:v 300k -hls_time 2 -hls_flags program_date_time -hls_playlist_type vod -master_pl_name top.m3u8 v.m3u8")
def edit(name, old, new, n=1): (film / name).write_text((film / name).read_text().replace(old, new, n))
if SIDE:
    edit("top.m3u8", "#EXT-X-STREAM-INF", '#EXT-X-SESSION-DATA:DATA-ID="com.apple.hls.chapters",URI="chapters.json"\n#EXT-X-STREAM-INF')
    (film / "chapters.json").write_text(json.dumps([{"chapter": 1, "start-time": 0, "images": [{"image-category": "thumb", "pixel-width": 320, "pixel-height": 180, "url": f"1.jpg?token={mark}"}]}]))
else:
    edit("v.m3u8", ".ts\n", ".ts?token=@TOKEN@\n", -1); edit("v.m3u8", "#EXTINF", f'#EXT-X-DATERANGE:ID="break-1-{mark}",START-DATE="2027-01-01T00:00:00Z",DURATION=2\n#EXTINF')
url = nginx(f'set $ok 0; if ($arg_token = {TOKEN}) {{ set $ok 1; }} if ($http_authorization = "Bearer operators-own-secret") {{ set $ok 1; }} if ($ok = 0) {{ return 403; }}'
    f' location ~ \\.(m3u8|json)$ {{ sub_filter @TOKEN@ {TOKEN}; sub_filter_once off; sub_filter_types *; }}'); _, home = stage()
source = [f"{url}/film/top.m3u8?token={TOKEN}"] if SIDE else [f"{url}/film/top.m3u8", "--header", "Authorization: Bearer operators-own-secret"]
if hc("publish", *source, "--title", "film", must=CONTROL).returncode == 0:  # A refusal is honest.
    top = text_of(home, "/film/top.m3u8"); paths = listed("/film/", top) + [join("/film/", uri) for uri in re.findall(r'SESSION-DATA.*URI="([^"]*)"', top)]
    seen = {line for path in paths for line in text_of(home, path).splitlines() if TOKEN in line}
    say("the source answers", get(9000, "/film/v0.ts")[0], "without the token, and", get(9000, f"/film/v0.ts?token={TOKEN}")[0], "with it")
    check(not seen, f"no home gets a private source's token: {seen}")
done()
