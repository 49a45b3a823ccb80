"""A player asks for `bytes=0-` of a file of many segments, and the origin dies on the way. The answer must be whole, or a
refusal. It is a 206 that ends in a dropped connection. Control: the origin lives."""

from players_lib import *

_, _, origins, _ = cluster()
folder = W / "pkg"
folder.mkdir()
content = random.randbytes(40 * 1_000_000)
(folder / "all.ts").write_bytes(content)
(folder / "i.m3u8").write_text(
    "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:4\n"
    + "".join(f"#EXTINF:4,\n#EXT-X-BYTERANGE:1000000@{i * 1_000_000}\nall.ts\n" for i in range(40))
    + "#EXT-X-ENDLIST\n"
)
hc("publish", folder / "i.m3u8", "--title", "film", must=True, quiet=True)
home = viewer("home").start()
up(home)
wait("the title", lambda: home.get("/film/all.ts", {"Range": "bytes=0-9"})[0] == 206)

player = http.client.HTTPConnection("127.0.0.1", home.port + 4, timeout=30)
player.request("GET", "/film/all.ts", headers={"Range": "bytes=0-"})
answer = player.getresponse()
if not CONTROL:
    origins[0].kill()
try:
    body = answer.read()
except http.client.IncompleteRead as cut:
    body = cut.partial
promised = int(answer.getheader("Content-Length"))
check(
    answer.status == 503 or body == content[:promised],
    f"the answer is whole or a refusal: {answer.status}, with {len(body)} of {promised} bytes",
)
finish()
