"""An origin is listed by name, and has `bind = "0.0.0.0"`. Its host and a home are cut off from the servers, and it looks down, so a second host is started on a
snapshot of its data disk, and the name is pointed there. Nobody is asked for `--stopped`, and both send the whole share.
With `control` the second host gets a copy of the files instead. Each host is a network namespace inside this case's own."""
from origins_lib import *

CAP = 10
names = W / "hosts"; point = lambda address: names.write_text(f"127.0.0.1 localhost {os.uname().nodename}\n{address} origin.test\n"); point("10.9.1.2")
os.environ["HEARTHCAST_JAVA_OPTS"] += f" -Djdk.net.hosts.file={names} -Dsun.net.inetaddr.ttl=1"  # stands in for DNS
text = re.sub(r"(?m)^\[\[(control|ledger|origin|region.scheduler)]]$", lambda m: f'{m[0]}\nbind = "0.0.0.0"\nhost = "{"origin.test" if m[1] == "origin" else "10.9.0.1"}"', toml(1, 1, CAP))
(W / "c.toml").write_text(text); sh("ip addr add 10.9.0.1/32 dev lo"); hc("init", "--config", W / "c.toml", quiet=True, must=True)
def host(n, snapshot=None):
    keeper = spawn(["unshare", "-n", "sleep", "900"], "hosts"); wait("a namespace", lambda: os.readlink(f"/proc/{keeper.pid}/ns/net") != os.readlink("/proc/self/ns/net"))
    there = f"nsenter -t {keeper.pid} -n"; image, disk, exe = W / f"disk{n}.img", W / f"disk{n}", W / f"on-host{n}"; disk.mkdir()
    for words in (f"ip link add h{n} type veth peer name eth0 netns {keeper.pid}", f"ip addr add 10.9.{n}.1/24 dev h{n}", f"ip link set h{n} up", f"{there} ip link set lo up",
                  f"{there} ip addr add 10.9.{n}.2/24 dev eth0", f"{there} ip link set eth0 up", f"{there} ip route add default via 10.9.{n}.1",
                  *([f"cp --sparse=always {snapshot} {image}"] if snapshot else [f"truncate -s 4G {image}", f"mkfs.ext4 -q -I 256 {image}"]), f"mount -o loop {image} {disk}"): sh(words)
    exe.write_text(f'#!/bin/sh\nexec {there} {HC} "$@"\n'); exe.chmod(0o755)
    node = Node(f"origin-on-{n}", ["origin", "--cluster", C, "--index", 0, "--data", disk / "origin"], 7200, disk / "origin"); node.exe = exe; return node
def home(name):
    node = viewer(name); node.args[node.args.index("--listen") + 1] = f"10.9.0.1:{node.port}"; up(node.start()); return node

ctl, led, sch = [[server(role, i).start() for i in range(n)] for role, n in (("control", 3), ("ledger", 3), ("scheduler", 2))]
old = host(1).start(); wait("status passes", status_passes)
playlist, want = package("film", 400, 250_000); hc("publish", playlist, "--title", "film", must=True, quiet=True)
early = home("early"); sh(f"sync -f {old.data}")
new = host(2, None if CONTROL else W / "disk1.img")
if CONTROL: shutil.copytree(old.data, new.data)
nft('table ip tally { chain i { type filter hook input priority 0; iif "h1" tcp sport 7200 counter; iif "h2" tcp sport 7200 counter; }; }')
sent = lambda: [int(n) for n in re.findall(r"bytes (\d+)", subprocess.run("nft list table ip tally".split(), capture_output=True, text=True).stdout)]
fetch(early, "/film/s0.ts", 3)
nft('table ip cut { chain i { type filter hook input priority 0; iif "h1" th dport 7000-7399 drop; iif "h1" tcp sport 7201 drop; }; '
    f'chain o {{ type filter hook output priority 0; meta skgid {early.gid} ip daddr 10.9.0.1 th dport 7000-7399 drop; }}; }}')
version = ctl[0].m("directory_version"); point("10.9.2.2"); new.start()
wait("control follows the name", lambda: ctl[0].m("directory_version") > version); late = home("late"); hc("apply")
loads = [Load([one], want, threads=4, gap=0.02) for one in (early, late)]; time.sleep(8)
began, before = now(), sent(); time.sleep(15); rates = [round((b - a) * 8e-6 / (now() - began), 1) for a, b in zip(before, sent())]
status = hc("status", quiet=True); say("`status` exits with", status.returncode, [line for line in status.stdout.splitlines() if line.startswith(("origin-", "All "))], [load.summary(began) for load in loads])
if sum(rates) < CAP / 2: raise RuntimeError(f"too little load: {rates}")
check(sum(rates) <= CAP, f"central keeps to its cap of {CAP} Mbps: over 15 s the old host sent {rates[0]} and the new one {rates[1]}")
done()
