"""An origin is listed by name. A second host is started in its place and the name is pointed there, while the first is cut off from the servers and looks down.
Homes ask each host for more than the cap, before and after the first is switched off and the operator says so. With `control` the first host is off at once."""
from cap_lib import *
import multiprocessing

CAP = 10
names = W / "hosts"; point = lambda address: names.write_text(f"127.0.0.1 localhost {os.uname().nodename}\n{address} origin.test\n"); point("127.0.0.1")
os.environ["HEARTHCAST_JAVA_OPTS"] += f" -Djdk.net.hosts.file={names}"  # stands in for DNS
(W / "c.toml").write_text(toml(1, 1, 40_000).replace("[[origin]]\n", '[[origin]]\nhost = "origin.test"\n')); hc("init", "--config", W / "c.toml", quiet=True, must=True)
ctl, led, org, sch = [[server(role, i) for i in range(n)] for role, n in (("control", 3), ("ledger", 3), ("origin", 1), ("scheduler", 2))]
up(*[n.start() for n in ctl + led + org + sch]); old = org[0]
playlist, want = package("film", 800, 250_000); hc("publish", playlist, "--title", "film", must=True, quiet=True)

def poll(scheduler):
    """As the rest of a large fleet would, until homes are told to come back after 200 s. The early one then keeps the old address."""
    c = http.client.HTTPConnection("127.0.0.1", scheduler.port, timeout=20); version = int(scheduler.m("directory_version"))
    while True:
        c.request("GET", f"/directory/head?after={version}"); answer = c.getresponse(); body = answer.read()
        if answer.status == 200 and json.loads(body)["pollAfterMs"] >= 200_000: return
fleet = [multiprocessing.Process(target=poll, args=(s,), daemon=True) for s in sch for _ in range(4)]
for w in fleet: w.start()
for w in fleet: w.join(120); assert w.exitcode == 0, "the polls did not end"
early = viewer("early").start(); up(early); hc("set", "--cap-mbps", CAP, must=True)

capture = Capture([7200])
nft("table ip tally { chain o { type filter hook input priority 0; ip saddr 127.0.0.1 tcp sport 7200 counter; ip saddr 127.0.0.2 tcp sport 7200 counter; }; }")
sent = lambda: [int(n) for n in re.findall(r"bytes (\d+)", subprocess.run("nft list table ip tally".split(), capture_output=True, text=True).stdout)]
def rates(seconds):
    began, before = now(), sent(); time.sleep(seconds)
    return [round((b - a) * 8e-6 / (now() - began), 1) for a, b in zip(before, sent())]

began = time.time(); Load([early], want, threads=4, gap=0.02); time.sleep(3); alone = rates(5)
new = Node("origin-0-new", ["origin", "--cluster", C, "--index", 0, "--data", W / "new-host"], 7200, W / "new-host")
shutil.copytree(old.data / "segments", new.data / "segments")  # from a backup
if CONTROL: old.kill()
else: nft(f"table ip cut {{ chain o {{ type filter hook output priority 0; meta skgid {old.gid} th dport 7000-7399 drop; ip daddr 127.0.0.1 tcp dport 7201 drop; }}; }}")
version = ctl[0].m("directory_version"); point("127.0.0.2"); new.start()
wait("control follows the name", lambda: ctl[0].m("directory_version") > version); hc("apply")
late = viewer("late").start(); up(late); Load([late], want, threads=4, gap=0.02); time.sleep(8); both = rates(15)
old.kill(); time.sleep(1); hc("apply", "--stopped"); time.sleep(10); replaced = rates(5)
ended = time.time(); capture.stop(); busiest = capture.mbps(began, ended)[1]
say(f"the old and the new host sent {alone} at first, {both} side by side, and {replaced} after --stopped")
if busiest <= CAP and min(alone[0], replaced[1]) < CAP / 2: raise RuntimeError("too little load")
check(sum(both) <= CAP and busiest <= CAP, f"central keeps to its cap of {CAP} Mbps: it sent {busiest} in the busiest second")
done()
