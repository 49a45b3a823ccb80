"""An `apply` that adds a ledger group fails on a full disk, after control has stored the change. Repeating it says
"Nothing has changed" and never founds the group. Every ledger command then fails, and new homes in that group earn nothing."""

from money_lib import *

town = Town(boxes=0)
office = copy_folder("office")
(office / "data").mkdir()
added = list_second_group()
shutil.copy(C / "cluster.toml", office)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "x", office / "data"], check=True)  # seen only in this namespace
filler = office / "data" / "other-files"
filler.write_bytes(bytes(0 if CONTROL else 1 << 20))
in_folder(office, "apply")
filler.unlink()
again = in_folder(office, "apply")
if again.returncode:
    raise RuntimeError("apply fails though there is room")

for n in added:  # "copy the new data/ folders to their hosts, start"
    if (office / "data" / n.name).exists():
        shutil.copytree(office / "data" / n.name, n.data)
    n.start()
end = now() + 60
while now() < end and not all(n.healthy() for n in added):
    time.sleep(1)
check(
    all(n.healthy() for n in added),
    "the new group serves after an apply that exited with 0: " + get(added[0].port + 2, "/health")[1].decode().strip(),
)
for command in (["export"], ["close", "2027-01"], ["backup", W / "nightly.zip"]):
    check(hc("ledger", *command, "--wait-s", 3).returncode == 0, f"ledger {command[0]} works")
done()
