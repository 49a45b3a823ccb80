"""The operator's clock is two seconds behind the ledger's. Two periods are closed with --ceiling-mbps 50, and the first command is
then repeated word for word. With `control`, the clocks agree."""
from money_lib import *

ledger_alone()
operator = {**os.environ, **({} if CONTROL else shifted(-2))}
close = lambda name, **how: hc("ledger", "close", name, "--ceiling-mbps", 50, env=operator, **how)
close("first", must=True, quiet=True)
close("second", must=True, quiet=True)
again = close("first")
check(again.returncode == 0, f"a close is safe to repeat with the ceiling that it had: status {again.returncode}")
done()
