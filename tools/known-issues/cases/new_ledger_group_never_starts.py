"""New ledger replicas that are started before `apply` never get their first data. `apply` exits 0, and half of all new homes can never be paid."""

from replicas_lib import *

ctl, led, org, sch = cluster()
edit(ledger_group(0), ledger_group(0) + ledger_group(1))
new = [server("ledger", i) for i in (3, 4, 5)]
if not CONTROL:
    for n in new:
        n.start()
    wait("the new replicas wait", lambda: all(health(n)[0] == 503 and "replica" in health(n)[1] for n in new))
    time.sleep(2)
applied = hc("apply")
if CONTROL:
    for n in new:
        n.start()
if applied.returncode == 2:
    check(True, "`apply` refuses")
    done()
hc("apply")
serves = within(30, lambda: all(n.healthy() for n in new))
say("/health of ledger-3:", health(new[0]))
hc("ledger", "export", "--wait-s", "3")
hc("ledger", "backup", W / "l.zip", "--wait-s", "3")
check(serves, f"the new group serves after `apply` (which exited {applied.returncode})")
done()
