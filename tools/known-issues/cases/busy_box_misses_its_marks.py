"""A box that fills its uplink while it plays a film takes over 128 MB and a tenth of a core, and delivers under 85% of the line.
With `control`, the same trial is judged by its players' failures alone."""

from marks_lib import *

trial("uplink-on-demand", ["failed"] if "control" in sys.argv else ["resident", "cores", "goodput"])
