import os, re, subprocess, sys, time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent))
import household, network
from product import background

build, work, way, line = sys.argv[1:]
network.start_hop(False)
lossy = line == "lossy"
router = network.Router("cone", 0 if lossy else 20, uplink_mbps=20)
box, laptop = router.host(), router.host()
router.shell("nft 'insert rule ip nat before iifname wan udp dport 7700 dnat to 192.168.1.2'")
viewer = network.Router("port-restricted", 100 if lossy else 0, 0.01 * lossy).host()
flags = re.search(r"^box: (.*)", Path(build, "jvm/commands.conf").read_text(), re.M)[1].split()
java = [f"{build}/runtime/bin/java", f"@{build}/jvm/required.options", "-XX:-UsePerfData", *flags, "-cp", f"{build}/lib/*:{work}/*:{work}", "Path", way]
quiet = household.round_trips_ms(laptop, 2)[50]
server = subprocess.Popen([*box.prefix, *java, "serve", "198.18.1.2", f"{work}/keys"])
time.sleep(3)
client = subprocess.Popen([*viewer.prefix, *java, "fetch", "198.18.1.2", ""], stdout=subprocess.PIPE)
received = [0]
background(lambda: [received.append(int(text)) for text in client.stdout])
cpu = lambda: sum(map(int, Path(f"/proc/{server.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")
time.sleep(30)
before = time.monotonic(), received[-1], cpu()
busy = household.round_trips_ms(laptop, 30)
seconds = time.monotonic() - before[0]
report = f"{way} {line}: goodput {(received[-1] - before[1]) * 8e-6 / seconds / 20:.1%}, cores {(cpu() - before[2]) / seconds:.3f}"
report += f", rise at p95 {busy[len(busy) * 95 // 100] - quiet:.0f} ms, " + re.search(r"VmHWM:\s+(\d+ kB)", Path(f"/proc/{server.pid}/status").read_text())[1]
for control in [] if lossy else ["bbr", "cubic"]:
    report += f", own {control} upload {household.upload_mbps(laptop, 30, control) / 20:.1%}"
    time.sleep(5)
print(report, flush=True)
