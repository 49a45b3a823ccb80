"""Two web servers behind one URL hold the same live files, each with its own file dates, and one is two segments behind.
One playlist from that server is taken for an encoder's restart, so players get a whole window of segments again."""

from live_lib import *

control = "control" in sys.argv  # the two servers give the same ETags
*_, home = small_cluster()
encoder, seen, state = Encoder("A").start(), [], dict(step="first")


def answer(path):
    body = (encoder.dir / path[1:]).read_bytes()
    if path.endswith(".m3u8"):
        seen.extend([body] * (body not in seen))
        if state["step"] == "armed":
            state["step"] = "second"
            return 200, seen[-3], {}
        if state["step"] == "second":
            state["step"] = "first again"
        return 200, body, {}
    return 200, body, {"ETag": f'"{sha(body)[:12]}-{int(state["step"] == "second" and not control)}"'}


publish(serve(answer) + "/live.m3u8", "tv", "--live")
on_air(home, "/tv/live.m3u8")
player = Player(home, "/tv/live.m3u8")
wait("a full window", lambda: len(player.got) > 8)
state["step"] = "armed"
time.sleep(15)
if state["step"] != "first again":
    raise RuntimeError("the source's fault did not come about")
numbers = [m[2] for m in player.played()]
say(notices("tv"))
check(numbers == sorted(set(numbers)), f"players get each of the encoder's segments once, in order: {numbers}")
done()
