"""A box with a full cache loses power before its first upload, and is started with --slots 0 and a smaller --cache-gb.
The cache must shrink. It stays as it is, for good. Control: the box keeps its slots."""

from players_lib import *

cluster()
home = box("home").start()
up(home)
playlist, _ = package("film", 60, 200_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)


def stored():
    return sum(file.stat().st_size for file in (home.data / "cache/segments").rglob("*") if file.is_file())


wait("a cache", lambda: home.m("box_cache_bytes") > 5e6)
time.sleep(5)
home.kill()
before = stored()

home = box("again", "--slots", 4 if CONTROL else 0, "--cache-gb", "0.001", data=home.data).start()
up(home)
time.sleep(10)
home.kill()
check(stored() <= 1e6, f"the cache keeps to --cache-gb 0.001: {before} bytes before, {stored()} after")
finish()
