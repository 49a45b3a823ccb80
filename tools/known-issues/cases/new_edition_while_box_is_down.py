"""A live DASH encoder and its publisher restart, which makes a new edition, while the home's box is down. Its players'
timeline must go on. Control: the box restarts afterwards."""

import re

from dash_lib import *

CONTROL = "control" in sys.argv


def shape():
    """The timeline's start, its last period, and the edition."""
    text = shown(home)
    patterns = (r'availabilityStartTime="([^"]*)"', r"<Period[^>]*>", r"hearthcast-edition=(\d+)")
    return [re.findall(pattern, text)[-1] for pattern in patterns]


cluster()
home = viewer("home").start()
up(home)
running = [encode(sound=False), publish()]
shown(home)
time.sleep(4)
before = shape()

if not CONTROL:
    home.kill()
for process in running:
    process.kill()
    process.wait()
encode(sound=False)
publish()
if CONTROL:
    wait("the new edition", lambda: shape()[2] != before[2])
    time.sleep(1)
    home.kill()
else:
    time.sleep(14)
up(home.start())

after = shape()
check(after[0] == before[0] and (after[2] == before[2] or after[1] != before[1]), f"the timeline goes on: {before}, then {after}")
done()
