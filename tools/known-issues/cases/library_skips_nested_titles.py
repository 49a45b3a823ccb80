"""A library has a trailer in a series' folder, and the episodes in folders below it.
Each folder with a manifest must be published, or be named as left out."""

from titles_lib import *

cluster()
files = web_package("series/1", 2, 20_000, "one") | web_package("series/2", 2, 20_000, "two") | web_package("film", 2, 20_000)
files |= web_package("trailer" if CONTROL else "series", 2, 20_000, "trailer")
r = hc("publish", "--library", write(W / "library", files))
names = [row[5] for row in editions()]
lacking = [n for n in ("series-1", "series-2") if n not in names]
told = r.returncode != 0 or "series/1" in r.stderr or "series-1" in r.stderr
check(not lacking or told, f"exit {r.returncode}; titles {names}; left out without a word: {lacking}")
done()
