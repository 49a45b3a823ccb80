"""Viewers fill a cap of 2 Mbps, while 30 new homes a second try to enrol over a way that drops control's large packets, as a tunnel
with too small an MTU does. That begins 15 s before the judged 25 s, so it is no sudden rise in loss. Control: nothing is lost."""

from cap_lib import *
import ssl

CAP_MBPS, HOMES_PER_S, SETTLE_S, JUDGED_S = 2, 30, 15, 25
HOMES = "127.9.0.1"

controls, _, origins, schedulers = cluster(cap=CAP_MBPS, start=False)
servers = controls + origins + schedulers
up(*[server.start() for server in servers])
playlist, want = package("film", 400, 50_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
boss = leader(controls)
tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
tls.check_hostname = False
tls.load_verify_locations(C / "keys/authority.pem")
application = json.dumps({"token": json.loads((C / "join.json").read_text())["enrolmentToken"], "region": ""})
statuses = []


def enrol():
    """As a box does at its first start."""
    call = http.client.HTTPSConnection("127.0.0.1", boss.port, context=tls, timeout=5, source_address=(HOMES, 0))
    try:
        call.request("POST", "/enrol", application)
        statuses.append(call.getresponse().status)
    except (OSError, http.client.HTTPException):
        statuses.append("no answer")
    finally:
        call.close()


capture = Capture([server.port for server in servers])
viewers = [viewer(f"v{number}").start() for number in range(4)]
up(*viewers)
Load(viewers, want, threads=3, gap=0.1)
if not CONTROL:
    nft(f"table ip lossy {{ chain i {{ type filter hook input priority 0; ip daddr {HOMES} meta length > 700 drop; }}; }}")
began = time.time()
for nth in range((SETTLE_S + JUDGED_S) * HOMES_PER_S):
    time.sleep(max(0, began + nth / HOMES_PER_S - time.time()))
    threading.Thread(target=enrol, daemon=True).start()
capture.stop()

began += SETTLE_S
with_data = lambda start, seconds: capture.mbps(start, start + seconds, lambda packet: packet.has_data)
mean, busiest = with_data(began, JUDGED_S)
say("enrolments:", dict(collections.Counter(statuses)))
say("Mbps in each second:", [with_data(began + second, 1)[0] for second in range(JUDGED_S)])
if mean < CAP_MBPS / 2:
    raise RuntimeError(f"too little load: {mean} Mbps")
check(busiest <= CAP_MBPS, f"central keeps to its cap of {CAP_MBPS} Mbps: it sent {mean}, and {busiest} in the busiest second, in packets with data")
done()
