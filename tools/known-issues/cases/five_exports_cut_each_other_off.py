"""Five `ledger export` commands at once restart each other in a ring. None gets anywhere until one gives up, and says that
the healthy ledger is unavailable. A 100 Mbit/s line to a million accounts stands in for the seconds that a full fleet takes."""

from money_lib import *

ledgers = ledger_alone()
accounts = len(bench(4_000_000, boxes=1_000_000, rate=150_000))
tc = lambda words: subprocess.run(["tc", *words.split()], check=True)
tc("qdisc add dev lo root handle 1: htb")
tc("class add dev lo parent 1: classid 1:1 htb rate 100mbit quantum 60000")
tc(f"filter add dev lo parent 1: protocol ip u32 match ip sport {leader(ledgers).port + 1} 0xffff flowid 1:1")
subprocess.run("ip link set lo mtu 1500".split(), check=True)


def run(k):
    t = now()
    r = hc("ledger", "export", quiet=True)
    check(
        r.returncode == 0 and len(rows(r.stdout)) == accounts,
        f"export {k} exits with {r.returncode} after {now() - t:.0f} s {r.stderr.strip()}",
    )


run(0)
threads = [threading.Thread(target=run, args=(k + 1,)) for k in range(4 if CONTROL else 5)]
for t in threads:
    t.start()
for t in threads:
    t.join()
say("the ledger's replicas are healthy:", [n.healthy() for n in ledgers])
done()
