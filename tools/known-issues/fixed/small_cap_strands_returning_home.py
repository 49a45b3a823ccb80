"""A home is off while its schedulers are moved and the certificate is replaced a few times. Only control, which has not moved, can
then tell it of the new certificates. Under a small cap that answer takes longer than the home waits, at every try. With `control`
the cap is large. Takes 4 minutes."""
from rig import *
import ssl

CONTROL = "control" in sys.argv[1:]
CAP_MBPS, REPLACEMENTS = 400 if CONTROL else 5, 4


def move(scheduler, port):
    """By the steps of docs/deployment.md."""
    scheduler.kill()
    text = (C / "cluster.toml").read_text()
    for offset in range(3):
        text = text.replace(f"port = {scheduler.port + offset}\n", f"port = {port + offset}\n")
    (C / "cluster.toml").write_text(text)
    scheduler.port = port
    scheduler.start()
    wait("the moved scheduler's port", lambda: get(port + 2, "/health")[0])
    wait("apply", lambda: hc("apply", "--stopped", quiet=True).returncode == 0)
    up(scheduler)


_, _, _, schedulers = cluster(cap=CAP_MBPS)
playlist, want = package("film", 4, 20_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
home = viewer("home")
home.args[home.args.index("--join") + 1] = shutil.copy(C / "join.json", W / "first-join.json")
up(home.start())
wait("a first segment", lambda: home.get("/film/s0.ts")[0] == 200)
home.p.terminate()
home.p.wait()

for nth, scheduler in enumerate(schedulers):
    move(scheduler, 7400 + 10 * nth)
for _ in range(REPLACEMENTS):
    hc("rotate-keys", "--certificate", must=True, quiet=True)
newcomer = viewer("newcomer").start()
wait("a new home plays", lambda: newcomer.get("/film/s3.ts")[0] == 200)

asked = now()
line = http.client.HTTPSConnection("127.0.0.1", 7000, timeout=30, context=ssl._create_unverified_context())  # as a home asks
line.request("GET", "/directory/rotations")
say(f"control's {len(line.getresponse().read())} bytes of rotations take {now() - asked:.1f} s")

home.start()
began, status, body = now(), 0, b""
while status != 200 and now() < began + 120:
    time.sleep(1)
    status, body, _ = home.get("/film/s3.ts")
check(status == 200, f"the home plays again: after {now() - began:.0f} s it gets {status} {body[:60] if status != 200 else ''}")
say("it has learnt of rotations:", (home.data / "rotations.json").exists())
done()
