"""A drill whose origin is behind a thin link with a long queue. A pause of the origin sends a live crowd and its relays there all
at once. The link must drain, and the crowd play again. With `control` there is no pause. HEARTHCAST_DRILL names another launcher.
Takes 4 minutes."""
from rig import *
import tomllib

PAUSE = "" if "control" in sys.argv[1:] else '[[event]]\nat_s = 35\nkind = "pause"\nrole = "origin"\nindex = 0\nfor_s = 10\n'
(W / "flood.toml").write_text("""name = "flood"
seed = 5
warmup_s = 75
duration_s = 100
central = { cap_mbps = 200 }
catalog = { titles = 20, segments_per_title = 675, segment_s = 4, ladder_kbps = [2000, 400], zipf = 0.9, cache = "warm" }
viewers = { deadline_ms = 4000, mean_watch_s = 1200, player = "hls", read_ahead_s = 24 }
network = { peer_rtt_ms = 20, scheduler_rtt_ms = 8 }
region = [{ name = "east", boxes = 900, viewers = 20, schedulers = 2 }]
box_class = [{ name = "cable", share = 1, uplink_mbps = 10, slots = 2, cache_gb = 32, mean_online_s = 150000, mean_offline_s = 600 }]
[[event]]
at_s = 2
kind = "live_event"
joins = 500
over_s = 25
for_s = 98
behind_live_s = 8
""" + PAUSE)
out = W / "out"
drill = spawn([os.environ.get("HEARTHCAST_DRILL", HC), "drill", W / "flood.toml", "--out", out, "--shrink", 1024], "drill")
config = wait("the drill has a cluster", lambda: next(out.glob("drill/cluster/**/cluster.toml"), None))
port = wait("it names an origin", lambda: tomllib.loads(config.read_text()).get("origin"))[0]["port"]

tc = lambda words: subprocess.run(["tc", *words.split()], check=True, capture_output=True, text=True).stdout
tc("qdisc add dev lo root handle 1: htb")
for band, end in (2, "dport"), (3, "sport"):
    tc(f"class add dev lo parent 1: classid 1:{band} htb rate 1gbit quantum 60000")
    tc(f"qdisc add dev lo parent 1:{band} handle {band}: tbf rate 300kbit burst 70k limit 2m")
    tc(f"filter add dev lo parent 1: protocol ip u32 match ip {end} {port} 0xffff flowid 1:{band}")
while drill.poll() is None:
    links = [q for q in json.loads(tc("-s -j qdisc show dev lo")) if q["kind"] == "tbf"]
    say("packets so far, in and out:", [q["packets"] for q in links], "seconds queued:", [round(q["backlog"] / 37_500, 1) for q in links])
    time.sleep(5)
report = json.loads((out / "report.json").read_text())
shutil.copy(out / "load.json", W / "logs"); shutil.copy(out / "series.csv", W / "logs"); shutil.copytree(out / "drill/logs", W / "logs/drill")
say({key: report[key] for key in ("requests", "refused_per_100k", "downgraded_per_100k", "peak_origin_bids_per_request")})
check(report["refused_per_100k"] < 500, "the crowd plays again from 30 s after the pause")
done()
