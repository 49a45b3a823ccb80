"""A box whose calendar reads before 2020, as without a clock battery, plays and lends but can never change key: it finds the
certificate not yet valid. `--retire` then shuts it out. With `control`, its calendar is only one year slow."""

from keys_lib import *

cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 40, 50_000)
hc("publish", playlist, "--title", "film", must=True)
home.kill().env = shifted(-(1 if "control" in sys.argv else 27) * 365 * 86400)
up(home.start())
say("with its calendar wrong, the home plays:", plays(home, want, 3))

hc("rotate-keys", "--over-s", 0, must=True)
time.sleep(30)
say("the home's log ends:", (W / "logs/home.log").read_text()[-250:].strip())
check(
    json.loads((home.data / "identity.json").read_text())["credentials"]["epoch"] == 1,
    "30 s after `rotate-keys --over-s 0`, the home has the new key",
)
hc("rotate-keys", "--retire", must=True)
seen = plays(home, dict(list(want.items())[-3:]))
check(seen == {"right": 3}, f"it plays after the retirement: {seen}")
done()
