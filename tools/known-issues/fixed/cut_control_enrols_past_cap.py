"""Twenty homes a second enrol while viewers fill a cap of 2 Mbps. Control loses the origin's admin port, then its reservations too, and then has both back.
Last, schedulers get calls that they must refuse. Every packet from the ports that servers have for homes is captured. With `control` nothing is cut."""
from cap_lib import *
import ssl

CAP = 2
ctl, led, org, sch = cluster(cap=CAP)
playlist, want = package("film", 2000, 50_000); hc("publish", playlist, "--title", "film", must=True, quiet=True)
capture = Capture([node.port for node in ctl + led + org + sch])
homes = [viewer(f"v{i}").start() for i in range(4)]; up(*homes)
Load(homes, want, threads=3, gap=0.1); time.sleep(10)

context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False; context.load_verify_locations(C / "keys/authority.pem")
port, application = leader(ctl).port, json.dumps({"token": json.loads((C / "join.json").read_text())["enrolmentToken"], "region": ""})
controls = ", ".join(str(node.gid) for node in ctl)

def post(call, path, body):
    try: call.request("POST", path, body); answer = call.getresponse(); answer.read(); return answer.status
    except (OSError, http.client.HTTPException): return 0
    finally: call.close()

enrol = lambda _: post(http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=20), "/enrol", application)
NONSENSE = [("/nothing", ""), ("/played", "{}"), ("/played", "x" * 1100), ("/directory/later", "x")]
nonsense = lambda nth: post(http.client.HTTPConnection("127.0.0.1", sch[nth // 4 % 2].port, timeout=20), *NONSENSE[nth % 4])

def phase(name, rule, call, per_s):
    """Each call is made on time, whatever becomes of the others."""
    nft("table ip apart {}\nflush table ip apart")
    if rule and not CONTROL: nft(f"table ip apart {{ chain o {{ type filter hook output priority 0; meta skgid {{ {controls} }} {rule} drop; }}; }}")
    began, statuses, withheld, calls = time.time(), collections.Counter(), [], []
    for nth in range(15 * per_s):
        time.sleep(max(0, began + nth / per_s - time.time()))
        calls.append(threading.Thread(target=lambda nth=nth: statuses.update([call(nth)]))); calls[-1].start()
        if nth % per_s == 0: withheld.append(mbps(org[0], "origin_placement_bytes_per_second", 3))
    ended = time.time()
    for each in calls: each.join()
    if call is enrol and statuses[200] < (15 if "th dport" in rule and not CONTROL else 300): raise RuntimeError(f"{name}: homes were not enrolled: {statuses}")
    return name, began, ended, dict(statuses), sorted(withheld)[len(withheld) // 2]

phases = [
    phase("TCP is cut", f"tcp dport {org[0].port + 1}", enrol, 20),
    phase("all is cut", f"th dport {{ {org[0].port}, {org[0].port + 1} }}", enrol, 20),
    phase("healed", "", enrol, 20),
    phase("nonsense", "", nonsense, 100),
]
capture.stop()
for name, began, ended, statuses, withheld in phases:
    mean, busiest = capture.mbps(began, ended)
    others = capture.mbps(began, ended, lambda packet: packet.port != org[0].port)[0]
    say(f"{name}: {mean} Mbps, and {busiest} in the busiest second; the origin withheld {withheld}, and the others sent {others}; answers {statuses}")
mean, busiest = capture.mbps(phases[0][1], phases[2][2])
if busiest <= CAP and mean < CAP * .8: raise RuntimeError(f"too little load: {mean}")
check(busiest <= CAP, f"central keeps to its cap of {CAP} Mbps: it sent {mean}, and {busiest} in the busiest second")
# The kernel answers any connection, so the promise leaves out packets without data.
mean, busiest = capture.mbps(*phases[3][1:3], lambda packet: packet.has_data)
if busiest <= CAP and mean < CAP * .7: raise RuntimeError(f"too little load under nonsense: {mean}")
if not any(phases[3][3]): raise RuntimeError("no scheduler answered any nonsense")
check(busiest <= CAP, f"and under nonsense: {busiest} in the busiest second, in packets with data")
for node in sch:
    share, busiest = mbps(node, "directory_cap_bytes_per_second", 3), capture.mbps(*phases[3][1:3], lambda packet: packet.has_data and packet.is_tcp and packet.port == node.port)[1]
    check(busiest <= share, f"{node.name} keeps its answers to its share of {share} Mbps: {busiest}")
done()
