"""One of two origins is away for over two minutes of an event, and the other then gets a new disk. The publisher's spool has all that was lost,
but the publisher leaps while it is still sending that, and the event loses its whole past. With `control` the origin is away for 20 s."""
from origins_lib import *

ctl, led, (stays, away), sch = cluster(origins=2)
sh("ip link set lo mtu 1500"); sh("tc qdisc add dev lo root handle 1: htb")  # The publisher's line: 50 Mbps, for a stream of 8.
sh("tc class add dev lo parent 1: classid 1:10 htb rate 50mbit quantum 1500"); sh("tc qdisc add dev lo parent 1:10 bfifo limit 300k")
nft("table ip line { chain o { type filter hook output priority 0; meta skgid 39999 meta priority set 0x10010; }; }")
event = Event(20_000, seconds=1); publisher = event.publish(group=39999); time.sleep(5)
away.kill(); event.size = 1_000_000; time.sleep(20 if CONTROL else 50); event.size = 20_000; time.sleep(0 if CONTROL else 72)
say("the spool has", sum(p.is_file() for p in (C / "spool").rglob("*")), "files")
stays.kill().wipe().start(); time.sleep(30); away.start(); time.sleep(10); event.end()
say("the publisher exits with", publisher.wait(150), log("publisher")[-6:])
say("`status` passes:", within(30, status_passes), "; by edition on each disk:", media_files(stays), media_files(away))
failed = event.watch(new_home("after"))
check(not failed, f"an event outlives one disk: {len(failed)} of its {len(event.made)} segments do not play {list(failed.items())[:1]}")
done()
