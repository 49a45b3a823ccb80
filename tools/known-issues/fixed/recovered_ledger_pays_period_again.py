"""A period is closed and paid from one cluster folder. The ledger's three replicas come back with disks from before that close, say
that they have lost changes, and are told to `recover`. The next period is closed from another folder, which lacks the first one's
file. Control's replicas had been told of the first period. With `control`, it is closed from the same folder. Takes 2 minutes."""
from money_lib import *

ledgers = ledger_alone()
other = copy_folder("other")
earned = bench(2000, 1000, rate=1000)
for n in ledgers: n.save()
hc("ledger", "close", "p1", "--ceiling-mbps", 1000, must=True, quiet=True)
first = export("p1"); time.sleep(3)
for n in ledgers: n.kill()
for n in ledgers: n.rollback().start()
wait("the loss is noticed", lambda: all(b"has lost changes" in get(n.port + 2, "/health")[1] for n in ledgers))
hc("recover", "--role", "ledger", "--index", 0, must=True); up(*ledgers)

folder = C if CONTROL else other
closed = in_folder(folder, "ledger", "close", "p2", "--ceiling-mbps", 1000).returncode == 0
second = rows(in_folder(folder, "ledger", "export", "--period", "p2").stdout) if closed else {}
check(total(add(first, second))[1] <= total(earned)[1], f"earned {show(earned)}; p1 paid {show(first)}, and p2 {show(second)}")
done()
