"""Twenty homes a second enrol while viewers fill a cap of 2 Mbps, and control cannot reach the origin. The kernel counts every packet from the ports that servers have for homes.
With `control` nothing is cut."""
from cap_lib import *
import ssl

CAP = 2
sh("ip link set lo mtu 1500 gso_max_segs 1")
ctl, led, org, sch = cluster(cap=CAP)
playlist, want = package("film", 2000, 50_000); hc("publish", playlist, "--title", "film", must=True, quiet=True)
ports = ", ".join(str(node.port) for node in ctl + led + org + sch)
nft(f"table ip tally {{ chain i {{ type filter hook input priority 0; th sport {{ {ports} }} th dport != 7000-7399 counter; }}; }}")
sent = lambda: int(re.search(r"bytes (\d+)", subprocess.run("nft list table ip tally".split(), capture_output=True, text=True).stdout)[1])
homes = [viewer(f"v{i}").start() for i in range(4)]; up(*homes)
Load(homes, want, threads=3, gap=0.1); time.sleep(10)

context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT); context.check_hostname = False; context.load_verify_locations(C / "keys/authority.pem")
port, application = leader(ctl).port, json.dumps({"token": json.loads((C / "join.json").read_text())["enrolmentToken"], "region": ""})
if not CONTROL:
    controls = ", ".join(str(node.gid) for node in ctl)
    nft(f"table ip apart {{ chain o {{ type filter hook output priority 0; meta skgid {{ {controls} }} tcp dport {org[0].port + 1} drop; }}; }}")
began, before = now(), sent()
for nth in range(300):
    time.sleep(max(0, began + nth / 20 - now()))
    call = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=20); call.request("POST", "/enrol", application)
    if call.getresponse().status != 200: raise RuntimeError("a home was not enrolled")
    call.close()
rate = (sent() - before) * 8e-6 / (now() - began)
if rate < CAP * .8: raise RuntimeError(f"too little load: {rate}")
check(rate <= CAP, f"central keeps to its cap of {CAP} Mbps: it sent {rate:.2f}")
done()
