"""The disks of the ledger's and control's leaders hang. Neither steps down, so both groups stall while `status` says that all is well."""

from replicas_lib import *

ctl, led, org, sch = cluster(start=False)
disks = {n: Disk(n) for n in ctl + led}
up(*[n.start() for n in ctl + led + org + sch])
for group in (ctl, led):
    n = leader(group)
    disks[next(x for x in group if x is not n) if CONTROL else n].hang()
export_rc = hc("ledger", "export", "--wait-s", "30").returncode
set_rc = hc("set", "--share-percent", "50").returncode
status = hc("status", quiet=True)
say("status exits", status.returncode, repr([l for l in status.stdout.splitlines() if "leader" in l or "servers" in l]))
stored = "50% of homes" in status.stdout
check(export_rc == 0 and stored, f"two good replicas serve: `ledger export` exits {export_rc}, `set` exits {set_rc}")
check((export_rc == 0 and stored) or status.returncode != 0, "`status` fails while the groups are stalled")
done()
