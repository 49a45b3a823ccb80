"""The manual's example of a cluster has an origin with only IPv4, and a scheduler with only IPv6. Every home here has both. That
scheduler's boxes must carry their part, or `apply` or `status` must say why not. Control: that scheduler has IPv4 too. Takes 3 minutes."""

from live_lib import *

CONTROL = "control" in sys.argv[1:]
run = lambda words: subprocess.run(words.split(), check=True)


def get_at(host, port, path):
    call = http.client.HTTPConnection(host, port, timeout=20)
    try:
        call.request("GET", path)
        answer = call.getresponse()
        return answer.status, answer.read(), {k.lower(): v for k, v in answer.getheaders()}
    except (OSError, http.client.HTTPException) as e:
        return 0, repr(e).encode(), {}
    finally:
        call.close()


def reach_at(node, host):
    """Has the test call the node's gateway and metrics at this address."""
    lines = lambda: get_at(host, node.port + 2, "/metrics")[1].decode().splitlines()
    node.get = lambda path, headers={}: get_at(host, node.port + 4, path)
    node.healthy = lambda: get_at(host, node.port + 2, "/health")[0] == 200
    node.metrics = lambda: {l[11:].rsplit(" ", 1)[0]: float(l.rsplit(" ", 1)[1]) for l in lines() if l.startswith("hearthcast_")}
    return node


def routed_home(number, *options):
    """A home with both families, in a network namespace of its own."""
    node = box(f"home{number}", *options)
    holder = spawn("unshare --net sleep 900".split(), "namespaces").pid
    wait("a namespace", lambda: os.readlink(f"/proc/{holder}/ns/net") != os.readlink("/proc/self/ns/net"))
    inside = lambda words: run(f"nsenter -t {holder} -n {words}")
    run(f"ip link add home{number} up type veth peer name eth0 netns {holder}")
    inside("ip link set lo up")
    inside("ip link set eth0 up")
    for family, network, rest in ("-4", f"10.9.{number}.", "/24"), ("-6", f"2001:db8:1{number:02}::", "/64 nodad"):
        run(f"ip {family} address add {network}1{rest} dev home{number}")
        inside(f"ip {family} address add {network}2{rest} dev eth0")
        inside(f"ip {family} route add default via {network}1")
    arguments = [str(word).replace("127.0.0.1", "[::]") for word in node.args]
    node.exe, node.args = "nsenter", ["-t", holder, "-n", HC, *arguments]
    return reach_at(node, f"10.9.{number}.2")


for family in "ipv4/ip_forward", "ipv6/conf/all/forwarding":
    Path("/proc/sys/net", family).write_text("1")
for address in "203.0.113.4", "203.0.113.5", "203.0.113.6", "2001:db8::5 nodad", "2001:db8::6 nodad":
    run(f"ip address add {address} dev lo")
hosts = {7300: ["203.0.113.5", "2001:db8::5"], 7310: ["2001:db8::6"] + ["203.0.113.6"] * CONTROL}
layout = re.sub(r"\nport = (\d+)", lambda m: f"\nhost = {json.dumps(hosts.get(int(m[1]), ['203.0.113.4']))}{m[0]}", toml(1, 1, 400))
(W / "c.toml").write_text(layout)
hc("init", "--config", W / "c.toml", must=True)
servers = [server(role, i) for role, n in (("control", 3), ("ledger", 3), ("origin", 1), ("scheduler", 2)) for i in range(n)]
up(*[reach_at(node, hosts.get(node.port, ["203.0.113.4"])[0]).start() for node in servers])

boxes, viewers = [], [routed_home(i, "--slots", 0).start() for i in range(3)]
at_each = lambda: [scheduler.m("scheduler_boxes") for scheduler in servers[-2:]]
while min(at_each()) < 3 and len(boxes) < 14:
    boxes += [routed_home(10 + len(boxes) + i).start() for i in range(4)]
    wait("boxes that have joined", lambda: sum(at_each()) == len(boxes))

playlist, want = package("film", n=200, size=100_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
for channel in range(3):
    publish(Encoder(f"encoder{channel}", size=100_000).start().top, f"tv{channel}", "--live")
time.sleep(20)
sent = lambda: [home.m("box_uploaded_bytes_total") for home in boxes]
grants = lambda: [scheduler.m("scheduler_leases_total") for scheduler in servers[-2:]]
sent_before, grants_before = sent(), grants()
load, players = Load(viewers, want, gap=0.5), [Player(home, f"/tv{i}/live.m3u8") for i, home in enumerate(viewers)]
time.sleep(50)
say(load.stop().summary(), "; live:", [len(player.played()) for player in players], "; boxes at each scheduler:", at_each())
say("what origins can send, by each scheduler:", [scheduler.m("scheduler_central_bytes_per_second") for scheduler in servers[-2:]])
say("grants by each:", [int(after - before) for before, after in zip(grants_before, grants())])
uploads = sorted(after - before for before, after in zip(sent_before, sent()))
idle, status = sum(n < sum(uploads) / len(boxes) / 20 for n in uploads), hc("status").returncode
check(
    status == 1 or idle < at_each()[1],
    f"its boxes lend, or status fails: it has {at_each()[1]:.0f}, {idle} sent next to nothing ({[round(n / 1e6, 1) for n in uploads]} MB), and status gave {status}",
)
done()
