"""One bit changes in the file in which one control replica keeps how far the ledger has come. The ledger gives more credit, and its
three replicas then restart with their own, latest disks. With `control`, no bit changes. Takes 2 minutes."""
from money_lib import *
import re

ledgers = ledger_alone()
problem = lambda n: get(n.port + 2, "/health", timeout=3)[1].decode().strip()
bench(2000, 1000, rate=1000)
file = C / "data/control-2/sightings/ledger-0.json"
wait("control-2 is told", file.exists); time.sleep(3)

if not CONTROL:
    text = bytearray(file.read_bytes())
    at = re.search(rb'"term"\s*:\s*(\d)', text).start(1)
    text[at] = max(digit for bit in (1, 2, 4, 8) if (digit := text[at] ^ bit) <= ord("9"))
    say("was:", *file.read_text().split()); file.write_bytes(text); say("is: ", *text.decode().split())
bench(2000, 1000, rate=1000)
acknowledged = export(); time.sleep(6)

for n in ledgers: n.kill()
for n in ledgers: n.start()
wait("a verdict", lambda: all(n.healthy() for n in ledgers) or all("has lost changes" in problem(n) for n in ledgers))
until = now() + 20
while now() < until and not all(n.healthy() for n in ledgers): time.sleep(1)
serves = all(n.healthy() for n in ledgers)
check(serves, f"a group whose three disks are sound and current serves: {problem(ledgers[0])[:150]}")
if serves: check(export() == acknowledged, "it has all of its credit")
done()
