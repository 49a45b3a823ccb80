"""A client pipelines 40 ordinary requests, each far below the stated limits. Each must get a segment or a refusal, or the
connection must be ended by `Connection: close` after an answer. It is closed with no answer. Control: 10 requests."""

from players_lib import *

cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 40, 20_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
wait("the title", lambda: home.get("/film/i.m3u8")[0] == 200)
HEADERS = (
    "Host: localhost\r\nUser-Agent: Player/1.0\r\nAccept: */*\r\nAccept-Language: en\r\nAccept-Encoding: identity\r\n"
    "Range: bytes=0-\r\nConnection: keep-alive\r\nIcy-MetaData: 1\r\nX-Playback-Session-Id: 1\r\n"
)
paths = list(want)[: 10 if CONTROL else 40]
connection = socket.create_connection(("127.0.0.1", home.port + 4), timeout=20)
replies = connection.makefile("rb")
requests = "".join(f"GET {path} HTTP/1.1\r\n{HEADERS}\r\n" for path in paths).encode()
connection.sendall(requests)
answered, told = 0, False
try:
    while answered < len(paths) and replies.readline():
        head = http.client.parse_headers(replies)
        replies.read(int(head["Content-Length"]))
        answered += 1
        told |= head["Connection"] == "close"
except OSError as e:
    say(repr(e))
check(answered == len(paths) or told, f"{answered} of {len(paths)} requests ({len(requests)} bytes in all) were answered")
finish()
