"""One of two origins was emptied, and refills over a slow link, so it takes no requests. The other, which has everything, stands
still for 2.5 s, which deadlines of 4 s can sit out. No request may be refused as UNAVAILABLE.
Control: it does not stand still."""
from homes_lib import *

ctl, led, (x, y), sch = cluster(origins=2)
hc("publish", ladder("film", 0, 300), "--title", "film", must=True, quiet=True)
app = homes("app", 12, "vod", "film", period=1000)
wait("play", lambda: len({r["home"] for r in app.rows()}) == 12); time.sleep(3)
nft(f"table ip slow {{ chain i {{ type filter hook input priority 0; tcp sport {x.port + 1} meta length gt 3000 limit rate over 200 kbytes/second drop; }}; }}")
y.kill().wipe(); time.sleep(3); y.start(); wait("it answers", lambda: "origin_lending" in y.metrics()); time.sleep(4)
began = now(); time.sleep(3)
if y.m("origin_lending"): raise RuntimeError("it has refilled too soon")
say("while it refills:", tally(app.rows(began)))
if not CONTROL: x.pause()
time.sleep(2.5); x.resume(); back = now(); time.sleep(8)
if y.m("origin_lending"): say("it has refilled meanwhile")
rows = app.rows(back - 3); bad = [r for r in rows if r["result"] == "UNAVAILABLE"]
check(not bad, f"from the pause on: {tally(rows)}; {len({r['home'] for r in bad})} homes refused as UNAVAILABLE, after {sorted(round(r['took'], 1) for r in bad)} s of 4")
done()
