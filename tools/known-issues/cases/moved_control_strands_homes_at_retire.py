"""Control's replicas are moved to new hosts, as the manual says. Homes keep calling the old ones, so they never get the next key and stop at `--retire`."""

from replicas_lib import *

ctl, led, org, sch = cluster()
shutil.copy(C / "join.json", W / "join.json")  # a home keeps the file that it was given
v = viewer("v")
v.args[2] = W / "join.json"
up(v.start())
playlist, want = package("film", n=96, size=20_000)
paths = list(want)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
assert play(v, paths[:2]) == {200: 2}


def well(host, node):
    c = http.client.HTTPConnection(host, node.port + 2, timeout=2)
    try:
        c.request("GET", "/health")
        return c.getresponse().status == 200
    except OSError:
        return False
    finally:
        c.close()


hosts = ["127.0.0.1"] * 3
for i, n in enumerate(
    [] if CONTROL else ctl
):  # "Stop, change host, start, apply. For a replica, first restart the other two, one at a time."
    n.kill()
    hosts[i] = f"127.0.0.{11 + i}"
    edit(f"[[control]]\nport = {n.port}\n", f'[[control]]\nhost = "{hosts[i]}"\nport = {n.port}\n')
    n.start()
    for k, other in enumerate(ctl):
        if other is not n:
            other.kill().start()
            wait("restart", lambda: well(hosts[k], other))
    wait("moved", lambda: well(hosts[i], n))
    hc("apply", must=True)
assert status_passes()

hc("rotate-keys", "--over-s", "1", must=True)
time.sleep(15)
say([l[-150:] for l in (W / "logs" / "v.log").read_text().splitlines() if "key" in l][-2:])
hc("rotate-keys", "--retire", must=True)
time.sleep(3)
got = play(v, paths[48::16])
check(set(got) == {200}, f"a home that was online throughout plays after the rotation: {got}; its /health: {health(v)}")
done()
