"""Two players of a low-latency channel, whose cap is cut to twice their lowest rungs, must not stall for more than a segment.
With `control`, the cap stays ample. Takes 3 minutes."""

import os
import sys

tool = "tools/low-latency/run"
os.execv(sys.executable, [sys.executable, "-Bu", tool, "dash", "--cap-mbps", "400" if "control" in sys.argv else "1.9"])
