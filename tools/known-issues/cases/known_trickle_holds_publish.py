"""A source sends a 4 MB segment at 4 KB/s, without a length. That would take 17 minutes.
publish must try again and then refuse the package: it may not sit on one such answer for 100 s."""

from titles_lib import *

cluster()
files = web_package("/film", 2, 4_000_000)
longest = [0]


def trickle(h):
    if not h.path.endswith("s1.ts") or h.is_probe():
        return
    body, started = files[h.path], now()
    h.close_connection = True
    h.send_response(200)
    h.send_header("Content-Length", len(body)) if CONTROL else None
    h.end_headers()  # the control gives a length
    for at in range(0, len(body), 2000):
        h.wfile.write(body[at : at + 2000])
        longest[0] = max(longest[0], now() - started)
        time.sleep(0.5)
    return True


p = start_publish(Store(9000, files, trickle).url + "/film/i.m3u8", "--title", "film")
end = now() + (60 if CONTROL else 130)
while p.poll() is None and now() < end and longest[0] < 100:
    time.sleep(1)
check(longest[0] < 100, f"the longest trickling answer was read for {longest[0]:.0f} s; publish has exit status {p.poll()}")
done()
