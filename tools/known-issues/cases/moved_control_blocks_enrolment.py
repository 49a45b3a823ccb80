"""One control replica is moved, as the manual says. While it leads, a new box with the earlier join.json cannot enrol."""

from replicas_lib import *

ctl, led, org, sch = cluster()
shutil.copy(C / "join.json", W / "join.json")  # as shipped in a box
hosts = ["127.0.0.1" if CONTROL else "127.0.0.11", "127.0.0.1", "127.0.0.1"]


def metrics(i):
    c = http.client.HTTPConnection(hosts[i], ctl[i].port + 2, timeout=2)
    try:
        c.request("GET", "/metrics")
        return c.getresponse().read().decode().splitlines()
    except OSError:
        return []
    finally:
        c.close()


gauge = lambda i, name: any(line.startswith(f"hearthcast_{name} 1") for line in metrics(i))


def restart(i):
    ctl[i].kill().start()
    wait("restart", lambda: gauge(i, "healthy"))


ctl[0].kill()
edit("[[control]]\nport = 7000\n", f'[[control]]\nhost = "{hosts[0]}"\nport = 7000\n')
ctl[0].start()
restart(1)
restart(2)
hc("apply", must=True)
for _ in range(20):  # until the moved replica happens to lead
    at = wait("a leader", lambda: [i for i in range(3) if gauge(i, "replica_leader")])[0]
    if at == 0:
        break
    restart(at)
assert at == 0 and status_passes()
b = box("b")
b.args[2] = W / "join.json"
b.start()
check(
    within(45, b.healthy), f"a new box enrols while control is healthy: {health(b)}; {(W / 'logs' / 'b.log').read_text().splitlines()[-1:]}"
)
done()
