"""A ledger follower's disk hangs. It takes no more entries, yet its /health is 200 and `status` passes, so taking one other replica down stops the ledger."""

from replicas_lib import *

ctl, led, org, sch = cluster(start=False)
disks = {n: Disk(n) for n in led}
up(*[n.start() for n in ctl + led + org + sch])
first = leader(led)
hung, other = [n for n in led if n is not first]
if not CONTROL:
    disks[hung].hang()
end = now() + 45
while now() < end:
    hc("ledger", "export", quiet=True, must=True)
    time.sleep(1)  # each read is an entry of the log
time.sleep(2)
behind = first.m("replica_applied_index") - hung.m("replica_applied_index")
status = hc("status", quiet=True)
say(f"{hung.name} is {behind:.0f} entries behind; /health: {health(hung)}; status exits {status.returncode}")
if status.returncode == 0:  # an operator who trusts that takes another replica down
    other.kill()
    check(hc("ledger", "export", "--wait-s", "15").returncode == 0, "the ledger survives the loss of one replica after `status` has passed")
check(
    behind < 2 or (status.returncode != 0 and health(hung)[0] != 200), "/health and `status` tell of a replica that has been stuck for 45 s"
)
done()
