"""A box shares its one core with busy programs, and has about 1% of it, while the origin is down. No request may be silent for 7 s.
Some are. Control: the core is left to the box."""

from players_lib import *

_, _, origins, _ = cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 200, 2_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
wait("the title", lambda: home.get("/film/s0.ts")[0] == 200)
origins[0].kill()
home.get("/film/s50.ts")
if not CONTROL:
    core = {random.choice(list(os.sched_getaffinity(0)))}
    for thread in map(int, os.listdir(f"/proc/{home.p.pid}/task")):
        os.sched_setaffinity(thread, core)
        os.setpriority(os.PRIO_PROCESS, thread, 19)
    for _ in range(2):
        os.sched_setaffinity(
            spawn([sys.executable, "-c", "import time\nend = time.time() + 100\nwhile time.time() < end: pass"], "busy").pid, core
        )
waits = []
end = now() + 60


def play(number):
    while now() < end:
        waits.append(timed(home, f"/film/s{number}.ts")[3])
        time.sleep(random.random())


players = [threading.Thread(target=play, args=(100 + n,)) for n in range(8)]
for p in players:
    p.start()
for p in players:
    p.join()
check(
    max(waits) < 7,
    f"no request is silent for 7 s: {sum(w >= 7 for w in waits)} of {len(waits)} were, the longest for {max(waits):.1f} s (load {os.getloadavg()[0]:.0f})",
)
finish()
