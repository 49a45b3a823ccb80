"""A stand-in for an ad stitcher: its playlists are the packager's, as soon as those change, with an advert in every eighth place."""
import http.server
import re

from network import SERVER_IPV4
from product import background, web


def stitch(playlist, gateway, source):
    """The channel's segments lead to the gateway. An advert is the source's own segment for that moment, between discontinuities."""
    first = int(re.search(r"MEDIA-SEQUENCE:(\d+)", playlist)[1])
    lines = [line for line in playlist.splitlines() if re.match("#EXTM3U|#EXT-X-(VERSION|TARGETDURATION|MEDIA-SEQUENCE|MAP)", line)]
    lines.insert(-1, f"#EXT-X-DISCONTINUITY-SEQUENCE:{sum(number % 8 < 2 for number in range(first))}")
    for number, (length, name) in enumerate(re.findall(r"(#EXTINF.*)\n(.*)", playlist), first):
        lines += ["#EXT-X-DISCONTINUITY"] * (number % 8 < 2) + [length, f"{gateway if number % 8 else source}/{name}"]
    return "\n".join(lines).replace('URI="', f'URI="{gateway}/') + "\n"


def serve(gateway, source):
    """Returns the top playlist's URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            text = web.open(source + self.path).read().decode()
            self.send_response(200)
            self.send_header("Access-Control-Allow-Origin", "*")
            self.end_headers()
            self.wfile.write((stitch(text, gateway, source) if "#EXTINF" in text else text).encode())

    server = http.server.ThreadingHTTPServer((SERVER_IPV4, 0), Handler)
    background(server.serve_forever)
    return f"http://{SERVER_IPV4}:{server.server_port}/master.m3u8"
