"""One ledger backup is restored twice, with a close between. After the second restore a box starts from an old disk and earns.
An ordinary `reconcile --paid`, with latest.backup in place, takes that credit away. With `control` the box keeps its disk."""
from money_lib import *

town = Town(); b = town.boxes[0]

def start():
    """The ledger answers the box before a scheduler does. Otherwise it is chance whether the start is blind, and a blind one is spared."""
    recalled = lambda: sum(n.m("ledger_recalled_total") for n in town.ledgers); before = recalled()
    nft(f"table ip recall {{ chain o {{ type filter hook output priority 0; meta skgid {b.gid} udp dport 7300-7319 drop; }}; }}")
    b.start(); wait("the ledger's answer", lambda: recalled() > before); time.sleep(1); nft("delete table ip recall"); up(b); time.sleep(3)

b.save(); hc("ledger", "backup", W / "nightly.zip", must=True)
b.kill(); lose(town.ledgers); restore(W / "nightly.zip", town.ledgers, by_index=True); hc("ledger", "reconcile", "--nothing-paid", must=True)
start(); town.play(2, 0); b.kill(); start()  # an ordinary restart
town.earn(); hc("ledger", "close", "2027-01", must=True); january = export("2027-01")
b.kill(); lose(town.ledgers); restore(W / "nightly.zip", town.ledgers, by_index=True)
if not CONTROL: b.rollback()
start(); town.viewer.kill(); up(town.viewer.start())
earned = town.earn(); b.kill()
hc("ledger", "reconcile", "--paid", "2027-01", must=True)
hc("ledger", "close", "2027-02", must=True); february = export("2027-02")
check(add(february) == earned, f"acknowledged after the second restore: {show(earned)}; 2027-02 pays {show(february)}; 2027-01 paid {show(january)}; the balance is {show(export())}")
done()
