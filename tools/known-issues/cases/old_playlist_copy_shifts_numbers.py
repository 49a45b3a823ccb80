"""An HTTP source lists a new segment, but has 404 for it for a moment, and then a cache answers once with the playlist before.
Players get a playlist in which every segment has the number of the one before it, and so, under AES-128, the wrong IV."""

from live_lib import *

control = "control" in sys.argv  # the 404, but no old copy
*_, home = small_cluster()
encoder, state = Encoder("A").start(), dict(last=b"", step="off")


def answer(path):
    f = encoder.dir / path[1:]
    body = f.read_bytes()
    if path.endswith(".m3u8"):
        before, state["last"] = state["last"], body
        if state["step"] == "armed" and body != before:
            state.update(step="late", old=before, ends=parse(before.decode())[-1]["msn"])
        elif state["step"] == "late":
            state["step"] = "done"
            body = body if control else state["old"]
            state["until"] = now() + 1
        return 200, body, {}
    number = int(re.search("[0-9]+", path)[0])
    is_late = number > state.get("ends", 10**9) and (state["step"] == "late" or now() < state.get("until", 0))
    return (404, b"", {}) if is_late else (200, body, {"ETag": f'"{sha(body)[:12]}"'})


publish(serve(answer) + "/live.m3u8", "tv", "--live")
on_air(home, "/tv/live.m3u8")
wait("a full window", lambda: encoder.n > 8)
time.sleep(4)
state["step"] = "armed"
wrong, named, until = None, {}, now() + 15
while now() < until:
    st, text, _ = home.get("/tv/live.m3u8")
    for seg in parse(text.decode()) if st == 200 else []:
        if named.setdefault(seg["msn"], seg["uri"]) != seg["uri"] and not wrong:
            wrong = f"{seg['msn']} was {named[seg['msn']]} and is now {seg['uri']}"
            print(text.decode())
    time.sleep(0.05)
if state["step"] != "done":
    raise RuntimeError("the source's fault did not come about")
check(not wrong, f"a media sequence number never names a second segment: {wrong}")
done()
