"""A client sends its request and then closes its sending side, as `nc -N` and `socat` do. The gateway must still answer (RFC 9112, 9.6).
With `control`, the client leaves that side open."""

from rig import *
import socket

cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 10, 200_000)
hc("publish", playlist, "--title", "film", must=True)
wait("the title", lambda: home.get("/film/i.m3u8")[0] == 200)
seen = collections.Counter()
for path in ["/film/i.m3u8", *want]:
    with socket.create_connection(("127.0.0.1", home.port + 4), timeout=10) as s:
        s.sendall(f"GET {path} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n".encode())
        if "control" not in sys.argv:
            s.shutdown(socket.SHUT_WR)
        head, _, body = s.makefile("rb").read().partition(b"\r\n\r\n")
    whole = f"content-length: {len(body)}\r\n".encode() in head.lower() + b"\r\n"
    seen["no answer" if not head else head.split()[1].decode() if whole else "cut short"] += 1
check(not seen["no answer"] and not seen["cut short"], f"every request ends with a whole answer: {dict(+seen)}")
done()
