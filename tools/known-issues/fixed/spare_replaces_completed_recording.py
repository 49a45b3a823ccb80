"""A spare encoder stops early in an event. The recording has a gap, for a segment that reached the main encoder's folder too late,
so `publish --live` is run again there, and completes it. Then it is run on what the spare left. That encoder stopped while the
event was on air, so the recording must stay. The spare's few segments replace it, with exit status 0.
Control: the recording is not completed first."""

from live_lib import *

CONTROL = "control" in sys.argv
PATH = "/match/live.m3u8"
*_, home = small_cluster()


def run_on(encoder, log):
    return publish(encoder.top, "match", "--live", "--end-after-s", 2, log=log)


def recording(name):
    """Who made each segment, and its number, as a new home gets them."""
    late = viewer(name).start()
    up(late)
    wait("the recording", lambda: b"#EXT-X-ENDLIST" in late.get(PATH)[1])
    segments = [one for one in parse(late.get(PATH)[1].decode()) if "GAP" not in one]
    found = ["%s%d" % made(late.get("/match/" + one["uri"])[1])[::2] for one in segments]
    say("the recording:", *found)
    return found


main, spare = (Encoder(name, event=True, size=5_000).start() for name in "AB")
publisher = run_on(main, "event")
on_air(home, PATH)
time.sleep(4)
spare.end()
time.sleep(4)

main.crash()
delayed = main.dir / f"live{main.n}.ts"
content = f"A live {main.n} 0|".encode() + random.randbytes(5_000)
main.n += 1
main.start()
time.sleep(20)
main.end()
if publisher.wait(90):
    raise RuntimeError(logged("event"))
delayed.write_bytes(content)

if not CONTROL and (run_on(main, "completing").wait(90) or "now has all" not in logged("completing")):
    raise RuntimeError(logged("completing"))
before = recording("before")
say("on the spare it exits with", run_on(spare, "spare").wait(90), notices("spare")[-1:])
lost = set(before) - set(recording("after"))
check(not lost, f"the recording keeps its {len(before)} segments: it has lost {len(lost)}")
done()
