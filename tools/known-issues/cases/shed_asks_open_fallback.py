"""In a storm the cap has no room and the shards shed asks, but still answer greetings. The gateway answers 503, so it must
also tell the player not to use the fallback. Its steering still offers it. Control: no ask is shed."""

from players_lib import *

cluster()
home = viewer("home").start()
up(home)
playlist, _ = ladder("film", [[20_000] * 100])
hc("publish", playlist, "--title", "film", must=True, quiet=True)
hc("set", "--title", "film", "--fallback", "http://127.0.0.1:9000/film/master.m3u8", must=True)
time.sleep(2)
steering = "/film/" + re.search(r'SERVER-URI="(.*?)"', home.get("/film/master.m3u8", BROWSER)[1].decode())[1]
hc("set", "--cap-mbps", "0", must=True)
if not CONTROL:  # what an overloaded shard does: asks are padded to over 300 bytes, and greetings have 172
    nft(f"table ip shed {{ chain i {{ type filter hook input priority 0; udp sport {home.port} udp length > 250 drop; }}; }}")

seen = []
for _ in range(3):
    url, status = "/film/v0/s40.ts", 307
    while status == 307:
        status, body, head, _ = timed(home, url, BROWSER)
        url = head.get("location")
    time.sleep(2)
    pathways = json.loads(home.get(steering, BROWSER)[1])["PATHWAY-PRIORITY"]
    say(status, body[:60], pathways)
    seen.append((status, "fallback" in pathways))
check(not any(status != 503 or offered for status, offered in seen), f"each refusal is 503, and takes the fallback off the list: {seen}")
finish()
