"""Behind a router with 5 ms of buffer, a busy box leaves the household's own upload under 80% of what it gets alone.
It takes a busy machine to show. With `control`, the buffer is an ordinary one. Takes 5 minutes."""

from marks_lib import *

trial("own-upload" if "control" in sys.argv else "short-queues", ["its own", "the household keeps"])
