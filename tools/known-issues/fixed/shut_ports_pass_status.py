"""`status` names a ledger's leader whose UDP port is shut to homes, though its followers still pay them. With uploads off, so that no box
beats, it names schedulers whose TCP ports are shut to homes. With `control` nothing is shut, and nothing may be named. Takes 6 minutes."""
from rig import *

ctl, led, org, sch = cluster()
boxes = [box(f"box{i}").start() for i in range(2)]
homes = [viewer(f"home{i}").start() for i in range(2)]; up(*boxes, *homes)
top, want = package("film", n=400, size=50_000); hc("publish", top, "--title", "film", "--preheat", must=True)
load = Load(homes, want, gap=1)
wait("boxes are paid", lambda: total(export())[0] > 0)
control = "control" in sys.argv[1:]
def shut(protocol, servers):
    gids, ports = (", ".join(map(str, each)) for each in ([n.gid for n in boxes + homes], [n.port for n in servers]))
    rule = "" if control else f"meta skgid {{ {gids} }} {protocol} dport {{ {ports} }} ip ttl set 7"
    nft(f"table ip shut {{ chain o {{ type filter hook output priority 0; {rule}; }}; chain i {{ type filter hook input priority 0; ip ttl 7 drop; }}; }}")
def named(): return {n.name for n in led + sch for line in hc_status if f":{n.port} " in line and "no answer at" in line}
def names(servers, within):
    global hc_status
    began, due = now(), set() if control else {n.name for n in servers}
    while now() - began < within:
        hc_status = hc("status", quiet=True).stdout.splitlines()
        if named() - due or (due and named() == due): break
        time.sleep(4)
    check(named() == due, f"after {now() - began:.0f} s status names {named() or 'nothing'}")
    if named() != due: say("\n".join(hc_status))
    nft("delete table ip shut")

first = leader(led); paid = total(export())[0]
shut("udp", [first]); names([first], 150)
check(total(export())[0] > paid, "boxes were paid meanwhile")
for b in boxes: b.kill()
hc("set", "--peer-upload", "off", must=True); time.sleep(40)
shut("tcp", sch); names(sch, 150)
check(all(row["ok"] for row in load.stop().rows), f"no answer was wrong: {load.summary()}")
done()
