"""The leaders of control and the ledger can call out, but nothing can call them, as behind a wrong firewall rule. They keep their
places, so commands, enrolment and credit stop. With `control` they cannot call out either, and others are elected."""
from cap_lib import *

ctl, led, org, sch = cluster()
for sick in (leader(ctl), leader(led)):
    p = sick.port
    if CONTROL: sick.cut()
    else: nft(f"table ip in{p} {{ chain i {{ type filter hook input priority 0; th dport {{ {p}, {p + 1}, {p + 3} }} drop; }}; }}")
time.sleep(20)
check(hc("ledger", "export").returncode == 0, "20 s later, the ledger's two sound replicas answer")
check(hc("set", "--cap-mbps", 500, "--allow-silent").returncode == 0, "and control's take a command")
done()
