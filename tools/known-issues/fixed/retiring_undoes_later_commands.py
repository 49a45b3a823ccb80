"""`apply` retires an origin, which the manual says can take hours. Meanwhile the operator replaces the enrolment token, and lowers the
cap from another copy of the folder. The `apply` then ends, and undoes both. In the control both come just before it."""
from suspects_lib import *

ctl, led, org, sch = cluster(origins=2)
hc("publish", package("film", 8)[0], "--title", "film", must=True, quiet=True); up(*org)
colleague = copy_of_folder("colleague")
def edit(folder, old, new):
    file = folder / "cluster.toml"; text, count = re.subn(old, new, file.read_text(), count=1, flags=re.M)
    if not count: raise RuntimeError(f"no {old} in {file}")
    file.write_text(text)
token = lambda: json.loads((C / "join.json").read_text())["enrolmentToken"]
cap = lambda: round(sch[0].m("cap_bytes_per_second") * 8 / 1e6)

def other_commands():
    hc("rotate-keys", "--enrolment-token", must=True, quiet=True)
    edit(colleague, r"^cap_mbps *=.*$", "cap_mbps = 50")
    subprocess.run([HC, "apply", "--cluster", colleague], check=True, capture_output=True)
    edit(C, r"^cap_mbps *=.*$", "cap_mbps = 50")
    say("the token is replaced, and the cap is", cap(), "Mbps")
    return token()

leaked = token()
if CONTROL: fresh = other_commands()
edit(C, rf"^port *= *{org[1].port}$", r"\g<0>\nretired = true")
org[1].pause()  # only so that the case can tell when the check of copies has begun
apply = spawn([HC, "apply", "--cluster", C], "apply")
sockets = lambda: subprocess.run(["ss", "-tnpH", "dport", "=", f":{org[1].port + 1}"], capture_output=True, text=True).stdout
wait("the check", lambda: f"pid={apply.pid}," in sockets(), 60)
apply.send_signal(signal.SIGSTOP); org[1].resume()  # the pause stands for a large catalogue
if not CONTROL: up(*org); fresh = other_commands()
apply.send_signal(signal.SIGCONT)
say("`apply` exits with", apply.wait(150), [line for line in logged("apply").splitlines() if "MacAddress" not in line])

check(cap() == 50, f"the cap is still 50 Mbps: {cap()}")
check(token() == fresh, "join.json still has the new token" + (": it has the replaced one again" if token() == leaked else ""))
home = viewer("new").start()
within(40, lambda: home.healthy() or home.p.poll() is not None)
check(home.healthy(), "a new box enrols with join.json" + ("" if home.healthy() else ": " + logged("new").strip().splitlines()[-1][-150:]))
done()
