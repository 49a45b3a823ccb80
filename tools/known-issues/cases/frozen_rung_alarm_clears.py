"""One rung of a channel stands still, and `status` fails as promised. A standby on the same encoder then takes over.
The rung is still frozen and still offered to players, but `status` passes and the alert's gauge is 0."""

from live_lib import *

control = "control" in sys.argv  # the first publisher stays


class Limping(Encoder):
    stopped = ()

    def put(s, name, text):
        if name not in s.stopped:
            super().put(name, text)


_, _, (origin,), _, home = small_cluster()
encoder = Limping("A", rungs=["low", "high"]).start()
first = publish(encoder.top, "tv", "--live", log="first")
on_air(home, "/tv/live.m3u8")
standby(encoder.top, "tv", "second")
encoder.stopped = ["high.m3u8"]
wait("the alarm", lambda: origin.m("origin_frozen_channels") == 1, 40)
hc("status")
if not control:
    first.kill()
    wait("the takeover", lambda: "taking over" in logged("second"))
time.sleep(20)
status = hc("status")
gauge = origin.m("origin_frozen_channels")
offered = b"high.m3u8" in home.get("/tv/live.m3u8")[1]
say("newest segments:", {r: parse(home.get(f"/tv/{r}.m3u8")[1].decode())[-1]["msn"] for r in encoder.rungs})
check(
    not offered or ("frozen" in status.stdout + status.stderr and gauge == 1),
    f"a frozen rung that is offered fails status and pages: status exits {status.returncode}, the gauge is {gauge:.0f}",
)
done()
