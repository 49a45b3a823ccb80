"""A home polls one scheduler for as long as that answers, even if it is cut off from the other servers. Its homes never hear of a
new epoch, and `--retire` shuts them out for good, though they were online throughout. With `control`, that scheduler is down instead."""

from keys_lib import *

ctl, led, org, sch = cluster()
playlist, want = package("film", 40, 50_000)
hc("publish", playlist, "--title", "film", must=True)
sch[1].kill()
home = viewer("home").start()
up(home)
time.sleep(3)
up(sch[1].start())  # so that it polls scheduler 0

if "control" in sys.argv:
    sch[0].kill()
else:
    nft(
        f"table ip apart {{ chain o {{ type filter hook output priority 0; meta skgid {sch[0].gid} tcp dport 7000-7399 reject with tcp reset;"
        f" tcp dport {sch[0].port + 1} reject with tcp reset; }}; }}"
    )  # from servers and operators, but not from homes
hc("rotate-keys", "--over-s", 0, "--force", must=True)
time.sleep(60)
say("the home plays:", plays(home, want, 2), "- control_rekeyed:", sum(c.m("control_rekeyed_total") for c in ctl))
retire = hc("rotate-keys", "--retire")

if "control" in sys.argv:
    sch[0].start()
else:
    nft("delete table ip apart")
wait("status", lambda: hc("status", quiet=True).returncode == 0)
time.sleep(15)
say("the home's log ends:", (W / "logs/home.log").read_text()[-150:].strip())
seen = plays(home, dict(list(want.items())[-3:]))
check(seen == {"right": 3}, f"a home that was online throughout plays once the cluster is whole: {seen}")
done()
