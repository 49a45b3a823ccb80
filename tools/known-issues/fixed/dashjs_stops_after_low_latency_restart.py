"""dash.js must play on after the encoder of a low-latency channel restarts.
With `control`, the encoder is left alone. Takes 4 minutes."""

import os
import sys

tool = "tools/low-latency/run"
os.execv(sys.executable, [sys.executable, "-Bu", tool, "dash", "--restarts", "0" if "control" in sys.argv else "4"])
