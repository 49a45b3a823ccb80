"""A host with one ledger replica and one scheduler is down while the other two replicas acknowledge credit. Everything stops, and
those two come back with earlier disks. The host that was down starts first, with one of them. Control, the origin and the other
scheduler, which all know of the credit, are healthy before the third replica starts, and so before the group can elect anyone.
With `control`, those servers start first. Takes 3 minutes."""
from money_lib import *

controls, ledgers, origins, (informed_scheduler, absent_scheduler) = cluster()
informed = [*controls, *origins, informed_scheduler]
early, late, absent = ledgers
problem = lambda n: get(n.port + 2, "/health", timeout=3)[1].decode().strip()

bench(2000, 1000, rate=1000)
for n in (early, late): n.save()
time.sleep(2)
for n in (absent, absent_scheduler): n.kill()
leader([early, late])
assert total(bench(3000, 1000, rate=1000))[0] > 0, "no credit was given"
acknowledged = export()
time.sleep(8)  # far more than the other servers need to be told
for n in (early, late, *informed): n.kill()
for n in (early, late): n.rollback()

if CONTROL: up(*[n.start() for n in informed])
absent_scheduler.start()
wait("the scheduler answers", lambda: get(absent_scheduler.port + 2, "/health", timeout=2)[0])
for n in (early, absent): n.start()
wait("both wait for the third", lambda: all("replica 1 does not answer" in problem(n) for n in (early, absent)))
time.sleep(12)
if not CONTROL: up(*[n.start() for n in informed])
time.sleep(10)
say("every server that knows of the credit is healthy; the third replica starts")
late.start()

wait("the third replica's verdict", lambda: late.healthy() or "has lost changes" in problem(late))
until = now() + 25
while now() < until and not early.healthy(): time.sleep(1)
for n in ledgers: say(n.name, "says:", problem(n)[:130])
answer = hc("ledger", "export", "--wait-s", 5, quiet=True)
if answer.returncode:
    check("has lost changes" in answer.stderr, "the group waits, and says that it has lost changes")
    done()
up(late.kill().start())
say("after a restart of the third replica, all three are healthy:", all(n.healthy() for n in ledgers))
check(rows(answer.stdout) == acknowledged, f"acknowledged {show(acknowledged)}; the group serves {show(rows(answer.stdout))}")
done()
