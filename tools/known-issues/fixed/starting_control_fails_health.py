"""A supervisor polls /health and /status while control's replicas start. Each answer must say how the server is, and not be an
internal error. Control: it polls only once they are healthy."""

from rig import *

CONTROL = "control" in sys.argv[1:]
controls = cluster(start=False)[0]
for replica in controls:
    replica.start()
if CONTROL:
    up(*controls)
answers = collections.Counter()


def poll():
    """Returns whether all are healthy."""
    statuses = [(path, get(replica.port + 2, path, timeout=3)[0]) for replica in controls for path in ("/health", "/status")]
    answers.update(answer for answer in statuses if answer[1])
    return all(status == 200 for _, status in statuses)


wait("healthy replicas", poll)
errors = [line for replica in controls for line in (W / "logs" / f"{replica.name}.log").read_text().splitlines() if "Exception" in line]
say(dict(answers))
check(all(status != 500 for _, status in answers), f"a starting replica gives no internal error: {errors[:1]}")
done()
