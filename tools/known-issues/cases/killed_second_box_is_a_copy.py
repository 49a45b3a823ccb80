"""A copied folder becomes a box of its own, as docs/box.md says, and is killed at its first start while it makes its seal. With `control`, a second later."""
from rig import *
CONTROL = "control" in sys.argv[1:]
os.environ["HEARTHCAST_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
cluster(); a, b = box("a"), box("b"); up(a.start()); first = a.id; a.kill()
shutil.copytree(a.data, b.data); (b.data / "identity.json").unlink(); b.start(); end = now() + 60
while not any(name.startswith(".seal") for name in os.listdir(b.data)):
    if now() > end: raise RuntimeError("saw no seal being made")
if CONTROL: time.sleep(1)
b.kill().start(); end = now() + 20
while now() < end and not b.healthy(): time.sleep(.5)
status, why, _ = get(b.port + 2, "/health")
check(status == 200, f"box {b.id}, whose id no other folder has (the original is {first}), lends: /health {status} {why.decode().strip()!r}")
done()
