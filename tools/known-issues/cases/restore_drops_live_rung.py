"""A live channel gains a rung after control's backup. `control restore` takes the rung away for good, though the publisher goes on sending it."""

from replicas_lib import *

ctl, led, org, sch = cluster()
v = viewer("v").start()
up(v)
source = W / "encoder"
source.mkdir()
rungs = {"low": 200_000}


def put(name, data):
    (source / "draft").write_bytes(data)
    os.replace(source / "draft", source / name)


def encode():
    first = {}
    for n in range(600):
        ladder = dict(rungs)
        for rung, bps in ladder.items():
            put(f"{rung}{n}.ts", random.randbytes(bps // 4))
            start = max(first.setdefault(rung, n), n - 5)
            put(
                f"{rung}.m3u8",
                (
                    f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{start}\n"
                    + "".join(f"#EXTINF:2.0,\n{rung}{i}.ts\n" for i in range(start, n + 1))
                ).encode(),
            )
        put(
            "top.m3u8",
            ("#EXTM3U\n" + "".join(f"#EXT-X-STREAM-INF:BANDWIDTH={bps}\n{rung}.m3u8\n" for rung, bps in ladder.items())).encode(),
        )
        time.sleep(2)


threading.Thread(target=encode, daemon=True).start()
time.sleep(5)
publisher = spawn([HC, "publish", source / "top.m3u8", "--title", "match", "--live", "--cluster", C], "publisher")


def newest(rung):
    """What a player gets for the rung's playlist, and for its last segment."""
    status, body, _ = v.get(f"/match/{rung}.m3u8")
    return (status, v.get("/match/" + body.decode().split()[-1])[0] if status == 200 else body[:60])


wait("the channel plays", lambda: newest("low") == (200, 200), 60)
if not CONTROL:
    hc("control", "backup", W / "control.json.gz", must=True)
rungs["high"] = 800_000
wait("the new rung plays", lambda: newest("high") == (200, 200), 60)
if CONTROL:
    hc("control", "backup", W / "control.json.gz", must=True)

for n in ctl:
    n.kill().wipe()
hc("control", "restore", W / "control.json.gz", must=True, quiet=True)
up(*[n.start() for n in ctl])
time.sleep(10)
plays = within(40, lambda: newest("high") == (200, 200))
say(
    "publisher:",
    publisher.poll(),
    "; top playlist:",
    v.get("/match/top.m3u8")[1].decode().split()[-3:],
    "; status exits",
    hc("status", quiet=True).returncode,
    "; stopped:",
    [(n.name, n.p.poll()) for n in org + sch + [v] if n.p.poll() is not None],
)
check(plays, f"viewing goes on: low {newest('low')}, high {newest('high')}")
done()
