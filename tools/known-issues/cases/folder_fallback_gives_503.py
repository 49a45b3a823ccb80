"""A title's fallback names its folder, as the manual allows. With no scheduler, a player opens /NAME/. It must be sent to
the fallback. It gets 503. Control: the fallback names the top manifest."""

from players_lib import *

_, _, _, schedulers = cluster()
playlist, _ = package("film", 5, 50_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
hc("set", "--title", "film", "--fallback", "http://127.0.0.1:9000/film/" + ("i.m3u8" if CONTROL else ""), must=True)
home = viewer("home").start()
up(home)
for scheduler in schedulers:
    scheduler.kill()
for path in ("/film/i.m3u8", "/film/"):
    status, body, head, took = timed(home, path)
    check(status == 302, f"{path} is redirected: {status} after {took:.1f} s, {head.get('location') or body.decode().strip()}")
finish()
