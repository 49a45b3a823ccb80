"""An encoder restarts with one rung more. From then on the new rung's segments have another discontinuity sequence number
than the same moment on the other rungs, which RFC 8216, 6.2.4, forbids. With "skip", one rung's playlist is out of reach for a while instead."""

from live_lib import *

control, skip = "control" in sys.argv, "skip" in sys.argv  # control: it restarts with the same ladder
*_, home = small_cluster()
encoder, broken = Encoder("A", rungs=["low", "mid"]).start(), []


def answer(path):
    f = encoder.dir / path[1:]
    return (503, b"", {}) if path in broken else (200, f.read_bytes(), {}) if f.exists() else (404, b"", {})


publish(serve(answer) + "/live.m3u8" if skip else encoder.top, "tv", "--live")
on_air(home, "/tv/live.m3u8")
time.sleep(6)
if skip and not control:
    broken.append("/mid.m3u8")
    time.sleep(18)
    broken.clear()
else:
    encoder.crash()
    time.sleep(2)
    encoder = Encoder("B", folder="A", rungs=["low", "mid"] + ["high"] * (not control)).start()
time.sleep(20)  # the seam has left the window
wait("the ladder", lambda: home.get("/tv/live.m3u8")[1].count(b"STREAM-INF") == len(encoder.rungs))
numbers = collections.defaultdict(dict)
for rung in encoder.rungs:
    for seg in parse(home.get(f"/tv/{rung}.m3u8")[1].decode()):
        numbers[re.search("[0-9]+", seg["uri"])[0]][rung] = seg["dsn"]  # the encoder's number is in the name
shared = {k: v for k, v in numbers.items() if len(v) == len(encoder.rungs)}
if not shared:
    raise RuntimeError("the rungs share no segment")
wrong = [v for v in shared.values() if len(set(v.values())) > 1]
check(
    not wrong,
    f"the same moment has the same discontinuity sequence number on every rung: {len(wrong)} of {len(shared)} differ {wrong[-1:]}",
)
done()
