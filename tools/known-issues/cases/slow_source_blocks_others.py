"""The store of one in-place title slows to 4 KB/s. Another in-place title, whose store is well, must play on,
and the origin must say that a source fails."""

from titles_lib import *

ctl, led, org, sch = cluster()
crowd = [viewer(f"crowd-{i}").start() for i in range(2)]
v = viewer("v").start()
up(v, *crowd)
slow_files, well_files, is_slow, open_reads = web_package("/slow", 160, 800_000), web_package("/well", 40, 50_000), [False], set()


def trickle(h):
    if not is_slow[0]:
        return
    body = slow_files[h.path]
    h.send_response(200)
    h.send_header("Content-Length", len(body))
    h.end_headers()
    open_reads.add(h)
    try:
        for at in range(0, len(body), 2000):
            h.wfile.write(body[at : at + 2000])
            time.sleep(0.5)
    finally:
        open_reads.discard(h)
    return True


for port, name, files, hook in ((9000, "slow", slow_files, trickle), (9001, "well", well_files, None)):
    hc("publish", f"{Store(port, files, hook).url}/{name}/i.m3u8", "--title", name, "--in-place", must=True, quiet=True)
assert play(v, "/well/i.m3u8")[0] == 200
is_slow[0] = not CONTROL
load = Load(crowd, {p: sha(b) for p, b in slow_files.items() if p.endswith(".ts")}, threads=24)
end = now() + (20 if CONTROL else 80)
while now() < end and len(open_reads) < 128:
    time.sleep(0.5)
say(len(open_reads), "reads are open at the slow store; its viewers:", load.summary())
got = [play(v, f"/well/s{i}.ts", tries=1)[0] for i in (0, 13, 26, 39)]
state = health(org[0])
load.stop()
check(got == [200] * 4, f"the title whose store is well gives {got}")
check(CONTROL or state[0] == 503, f"the origin's health is {state}")
done()
