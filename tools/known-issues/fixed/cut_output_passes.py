"""`isps export`, `targets`, `titles` and `status --json` write to a disk that is full. Each exits with 0 and says nothing, and the
cut table of ISPs then loads as if it were whole. With `control` the disk has room."""
from rig import *

CONTROL = "control" in sys.argv[1:]
ROWS = 4_000

cluster()
# The first row's length has the disk end where a row does.
table = [("10.0.0.0/8", "x" * 33)] + [(f"11.{100 + i // 100}.{100 + i % 100}.0/24", "redline") for i in range(ROWS)]
(W / "isps.csv").write_text("prefix,isp,lends,crosses\n" + "".join(f"{prefix},{isp},no,no\n" for prefix, isp in table))
hc("isps", "load", W / "isps.csv", must=True, quiet=True)

disk = W / "small"
disk.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={'4m' if CONTROL else '64k'}", "tmpfs", disk], check=True)
statuses = {}
for command in (["isps", "export"], ["targets"], ["titles"], ["status", "--json"], ["ledger", "export"]):
    whole = hc(*command, must=True, quiet=True).stdout
    file = disk / command[0]
    with file.open("w") as out:
        status = subprocess.run([HC, *command, "--cluster", C], stdout=out, stderr=subprocess.DEVNULL, timeout=200).returncode
    statuses[command[0]] = status
    lines, expected = file.read_text().count("\n"), whole.count("\n")
    check(status != 0 or lines >= expected, f"`{' '.join(command)}` exits with {status}, having written {lines} of {expected} lines")
if statuses["isps"] == 0:  # A file that is cut between rows looks whole, so only the status can keep a script from loading it.
    hc("isps", "load", disk / "isps", quiet=True)
placed = hc("isps", "lookup", "11.139.199.1", must=True, quiet=True).stdout.strip()
check("never lends" in placed, f"after loading that export, the last row's homes: {placed}")
subprocess.run(["umount", disk], check=True)
done()
