"""Ctrl-C in the first moments of the first `demo` leaves a folder in which the demo never starts again.
With `control`, Ctrl-C comes a moment later, once the folder is made."""

from operator_lib import *

demo = Demo().launch()
sign = C / ("join.json" if "control" in sys.argv else "keys")
end = now() + 60
while not sign.exists() and now() < end:
    time.sleep(0.005)
say("Ctrl-C; the demo exits with", demo.ctrl_c(), repr(demo.log.read_text().replace(str(W), "")[-300:]))

started = demo.start()
say("the second start printed:", repr(demo.log.read_text().replace(str(W), "")[-300:]))
check(started, "the demo starts again after Ctrl-C")
if started:
    demo.ctrl_c()
done()
