"""Once control's replicas have all moved, enrolled homes can never change key: they call only the addresses in their join file.
The next `--retire` shuts every one of them out. With `control`, nothing moves."""

from keys_lib import *

ctl, led, org, sch = cluster()
shutil.copy(C / "join.json", W / "join.json")  # a home keeps the file that it was given
home = viewer("home")
home.args[2] = W / "join.json"
up(home.start())
playlist, want = package("film", 40, 50_000)
hc("publish", playlist, "--title", "film", must=True)

for moved in [] if "control" in sys.argv else ctl:  # docs/deployment.md, "Move a server"
    moved.p.terminate()
    moved.p.wait()
    (C / "cluster.toml").write_text(
        (C / "cluster.toml").read_text().replace(f"\nport = {moved.port}\n", f'\nhost = "127.0.0.2"\nport = {moved.port}\n')
    )
    for n in ctl:
        n.p.terminate()
        n.p.wait()
        n.start()
    wait("apply", lambda: hc("apply").returncode == 0)
    wait("status", lambda: hc("status", quiet=True).returncode == 0)
say("after the move:", plays(home, want, 3))

hc("rotate-keys", "--over-s", 0, must=True)
time.sleep(40)
changed = json.loads((home.data / "identity.json").read_text())["credentials"]["epoch"] == 1
say("the home's log ends:", (W / "logs/home.log").read_text()[-150:].strip())
check(changed, "40 s after `rotate-keys --over-s 0`, the home has the new key")
hc("rotate-keys", "--retire", must=True)
seen = plays(home, dict(list(want.items())[-3:]))
check(seen == {"right": 3}, f"it plays after the retirement: {seen}")
done()
