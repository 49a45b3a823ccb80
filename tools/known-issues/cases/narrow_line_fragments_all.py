"""A box's line has an MTU of 1,460, as under DS-Lite, and its router says so by ICMP, as routers should.
The box never falls back to narrow packets: each one leaves as two IP fragments. In the control the same line drops long packets in silence."""
import sys, pathlib
from homes_lib import *

def counters(host):
    rows = [line.split() for line in host.sh("cat /proc/net/snmp").splitlines()]
    return {names[0] + name: int(value) for names, values in zip(rows[::2], rows[1::2]) for name, value in zip(names[1:], values[1:])}

def case(control):
    publish(ladder("film", [1000], 32, 4), "film")
    router = Router()
    if control: router.sh("nft -f -", 'table ip narrow { chain through { type filter hook forward priority 0; oifname "wan" udp length > 1440 drop; }; }')
    else: router.sh("ip link set wan mtu 1460"); sh(f"ip link set to{router.number} mtu 1460")
    host = router.host(); host.sh("ip link set eth0 gso_max_segs 1")  # a burst leaves as separate packets, as on a real wire
    lender, home = Home(host), watcher(); lender.ready(); home.ready()
    wait("the box holds the film", lambda: lender.m("box_cache_segments") >= 32); time.sleep(5); listed(home, "film")
    say("to find the route's width:", dict(play(home, "film", [f"0/{i}.ts" for i in range(8)], .5))); before = counters(host)
    got = play(home, "film", [f"0/{i}.ts" for i in range(8, 32)], .5); say(dict(got)); after = counters(host)
    sent, split, pieces = (after[name] - before[name] for name in ("Udp:OutDatagrams", "Ip:FragOKs", "Ip:FragCreates"))
    if got["peer"] < 8: raise RuntimeError("too little came from the box")
    check(split < sent / 20, f"the box falls back to packets that its line carries: {split} of {sent} datagrams left as {pieces} fragments")
if __name__ == "__main__": run(case)
