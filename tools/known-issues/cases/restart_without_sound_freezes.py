"""A live DASH encoder restarts at once, with pictures only. New segments must reach players within their delay of three
segments, and one to make. Control: it restarts with sound."""

from dash_lib import *

cluster()
home = viewer("home").start()
up(home)
encoder = encode()
publish()
shown(home)
time.sleep(8)

encoder.kill()
encoder.wait()
began = now()
encode(sound="control" in sys.argv)
wait("the new period", lambda: '<Period id="1"' in shown(home), 40)

took_s = now() - began
check(took_s < 9, f"the restart's first segment is listed within 9 s: it took {took_s:.1f}")
done()
