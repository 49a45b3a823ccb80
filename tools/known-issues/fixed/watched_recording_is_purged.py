"""A viewer watches the recording of an event, during which the origin once restarted. The title is then replaced. The viewer
must finish the edition that it began, since only an unplayed one is purged. It is purged in mid-play, and every further
segment gets 404. Control: the origin did not restart during the event. Takes 5 minutes."""

from hours_lib import *

_, _, (origin,), _ = servers_with_movable_clock()
home = viewer("home").start()
up(home)

encoder = Encoder("event", event=True, size=5_000)
for encoder.n in range(600):  # The event is well under way.
    (encoder.dir / f"live{encoder.n}.ts").write_bytes(f"event live {encoder.n} 0|".encode() + random.randbytes(5_000))
encoder.n += 1
encoder.start()
publisher = publish(encoder.top, "match", "--live", "--end-after-s", 2)
on_air(home, "/match/live.m3u8")
wait("the event's past", lambda: all(home.get(f"/match/live{n}.ts")[0] == 200 for n in (0, 150, 300, 450, 599)))
if not CONTROL:
    origin.kill().start()
    wait("a second edition", lambda: len(editions_of("match")) == 2)
time.sleep(6)
encoder.end()
if publisher.wait(120):
    raise RuntimeError(logged("match"))

wait("the recording", lambda: b"#EXT-X-ENDLIST" in home.get("/match/live.m3u8")[1])
segments = ["/match/" + one["uri"] for one in parse(home.get("/match/live.m3u8")[1].decode())]
say("the recording has", len(segments), "segments, such as", segments[0], "in editions", editions_of("match"))
answers = []


def watch():
    for number, url in enumerate(segments):
        status, body, _ = home.get(url)
        if status == 200 and made(body)[2] != number:
            status = "another segment"
        answers.append((number, status, body[:60] if status != 200 else b""))
        time.sleep(1)


threading.Thread(target=watch, daemon=True).start()
hc("publish", package("match", n=3, size=5_000)[0], "--title", "match", quiet=True, must=True)
replace_a_witness()
before = editions_of("match")
pass_three_hours()
time.sleep(15)

say("editions before:", before, "and after:", editions_of("match"))
gone = [answer for answer in answers if answer[1] not in (200, 503)]
check(not gone, f"the viewer plays on: {len(gone)} of {len(answers)} segments failed, from {gone[:1]}")
done()
