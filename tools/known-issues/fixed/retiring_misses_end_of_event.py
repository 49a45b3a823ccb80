"""`apply` retires two of three origins during a live event. Its check passes, and it then cannot reach control for some seconds.
Meanwhile the disk of the origin that stays fills, and the event ends. In the control that happens just before the `apply`."""
from suspects_lib import *

ctl, led, org, sch = cluster(origins=3, start=False)
*leaving, kept = org
kept.data.mkdir(parents=True, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", kept.data], check=True)
up(*[n.start() for n in ctl + led + org + sch])
home = viewer("home").start()
encoder = Encoder("match", event=True, seconds=1, size=100_000).start()
publisher = publish(encoder.top, "match", "--live", "--end-after-s", "1")
wait("the event", lambda: "has reached" in logged("match")); up(home, *org)

def fill_and_end():
    subprocess.run(["dd", "if=/dev/zero", f"of={kept.data}/ballast", "bs=4k"], capture_output=True)
    time.sleep(3); encoder.end()
    if publisher.wait(60): raise RuntimeError("the publisher did not confirm the recording: " + logged("match")[-300:])
    say("`publish --live` exits with 0 after", encoder.n, "segments")

if CONTROL: fill_and_end()
file = C / "cluster.toml"
file.write_text(re.sub(rf"^port *= *({leaving[0].port}|{leaving[1].port})$", r"\g<0>\nretired = true", file.read_text(), flags=re.M))
OPERATOR = 41000
leaving[0].pause()  # only so that the case can tell when the check has begun
apply = spawn([HC, "apply", "--cluster", C], "apply", group=OPERATOR)
sockets = lambda: subprocess.run(["ss", "-tnpH", "dport", "=", f":{leaving[0].port + 1}"], capture_output=True, text=True).stdout
wait("the check", lambda: f"pid={apply.pid}," in sockets(), 60)
ports = ", ".join(str(n.port + 1) for n in ctl)
nft(f"table ip blip {{ chain o {{ type filter hook output priority 0; meta skgid {OPERATOR} tcp dport {{ {ports} }} reject with tcp reset; }}; }}")
leaving[0].resume(); began = now(); time.sleep(3)
if not CONTROL: fill_and_end()
heal("blip"); say(f"`apply` was cut off from control for {now() - began:.0f} s")
status = apply.wait(120); say("`apply` exits with", status, [line[:150] for line in logged("apply").splitlines() if "MacAddress" not in line])
(kept.data / "ballast").unlink(); time.sleep(15)
if status == 1: status = hc("apply").returncode  # the full disk could not store the change
if status == 0:  # a refusal is the honest answer
    time.sleep(15)
    for n in leaving: n.kill()
numbers, has_end = recording(home, "/match/live.m3u8")
say("the origin that stays:", health(kept))
check(numbers == list(range(encoder.n)) and has_end, f"the confirmed recording is whole after `apply` gave {status}: {len(numbers)} of {encoder.n} segments play, and it has {'an' if has_end else 'no'} end")
done()
