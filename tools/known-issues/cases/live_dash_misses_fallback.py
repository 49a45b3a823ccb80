"""VLC and mpv watch a live DASH channel that has a fallback, the encoder's own folder behind nginx. Both schedulers are down for 45 s,
less than the window. The players must go on from the fallback, and be playing afterwards. Control: the channel is HLS."""
from clients_lib import *

origin, *homes = start(homes=2); nginx(); schedulers = [n for n in start.nodes if n.name.startswith("scheduler")]
top = "tv/m.m3u8" if CONTROL else "tv/m.mpd"
ffmpeg("tv", f"{sources(240, live=True)} {X264} -b:v 300k " + ("-f hls -hls_time 2 -hls_list_size 40 -hls_flags temp_file m.m3u8" if CONTROL
    else "-f dash -seg_duration 2 -window_size 40 m.mpd"), live=True)
spawn([HC, "publish", PKG / top, "--title", "tv", "--live", "--cluster", C], "publisher")
for home in homes: wait("the channel", lambda: home.get("/" + top)[0] == 200)
hc("set", "--title", "tv", "--fallback", plain(top), must=True); time.sleep(6)
players = [Show(name, url(home, top)) for name, home in zip(("vlc", "mpv"), homes)]
wait("both play", lambda: all(p.frames() > 80 for p in players), 60)

def watch(what, seconds):
    before = [p.frames() for p in players]; time.sleep(seconds); gained = {p.player: p.frames() - n for p, n in zip(players, before)}
    say(f"pictures in {seconds} s {what}:", gained); return gained
if min(watch("before", 10).values()) < 50: raise RuntimeError("they did not play before the outage")
for s in schedulers: s.kill()
watch("as the outage begins", 20); during = watch("more of it", 25)
up(*[s.start() for s in schedulers])
watch("after it", 15); after = watch("more", 10)
say("the fallback was asked for:", dict(collections.Counter((re.sub(r"\d+\.", "N.", path), status, agent) for path, status, agent in
    re.findall(r'GET (/tv/[^ ?]+)\S* \S+ (\d+) .*?"(VLC|libmpv)', (W / "logs/nginx-access.log").read_text()))))
for p in players:
    check(during[p.player] > 125, f"{p.player} plays from the fallback: {during[p.player]} pictures of 250")
    check(after[p.player] > 50, f"{p.player} plays afterwards: {after[p.player]} pictures of 100, exit {p.p.poll()}")
done()
