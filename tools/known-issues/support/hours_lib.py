"""For cases about the purge of replaced editions after three hours. Control alone counts those hours, on its monotonic
clock. So that clock is put forward in its three replicas, by a preloaded library, while players go on as before."""

from live_lib import *
import struct

CONTROL = "control" in sys.argv[1:]
CLOCK = W / "control-clock"
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
static volatile long *ahead_s; /* The next word is 1 while virtual threads' timers are held. */
static int (*read_clock)(clockid_t, struct timespec *);
static int (*timed_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
__attribute__((constructor)) static void begin(void) {
    read_clock = dlsym(RTLD_NEXT, "clock_gettime");
    timed_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    ahead_s = mmap(0, 2 * sizeof(long), PROT_READ, MAP_SHARED, open(getenv("AHEAD_FILE"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!read_clock) begin();
    int status = read_clock(clock, time);
    if (clock == CLOCK_MONOTONIC) time->tv_sec += *ahead_s;
    return status;
}
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *until) {
    struct timespec real = *until;
    if (real.tv_sec > 1000000000) return timed_wait(condition, lock, until); /* by the calendar */
    real.tv_sec = real.tv_sec > *ahead_s ? real.tv_sec - *ahead_s : 0;
    int status = timed_wait(condition, lock, &real);
    char name[16];
    if (ahead_s[1] && !prctl(PR_GET_NAME, name) && !strncmp(name, "ForkJoinPool-1-", 15)) {
        pthread_mutex_unlock(lock);
        while (ahead_s[1]) usleep(10000);
        pthread_mutex_lock(lock);
    }
    return status;
}
"""
_control = []


def set_clock(ahead_s, holds_timers):
    with open(os.open(CLOCK, os.O_WRONLY | os.O_CREAT), "wb") as clock:
        clock.write(struct.pack("ll", ahead_s, holds_timers))


def servers_with_movable_clock():
    """Control, ledger, one origin and schedulers."""
    set_clock(0, False)
    subprocess.run(["gcc", "-shared", "-fPIC", "-o", W / "ahead.so", "-xc", "-"], input=SHIM, text=True, check=True)
    groups = cluster(start=False)
    _control[:] = groups[0]
    for replica in _control:
        replica.env = {"LD_PRELOAD": str(W / "ahead.so"), "AHEAD_FILE": str(CLOCK)}
    up(*[node.start() for group in groups for node in group])
    return groups


def editions_of(name):
    """The ids that control has for this name, replaced ones included."""
    rows = [line.split() for line in hc("titles", "--all", quiet=True, must=True).stdout.splitlines()[1:]]
    return sorted(int(row[0]) for row in rows if name in row)


def replace_a_witness():
    """Makes a replaced edition that nobody plays. Its purge shows that control has counted three hours."""
    for seed in "old", "new":
        hc("publish", package("witness", n=2, size=1000, seed=f"witness-{seed}")[0], "--title", "witness", quiet=True, must=True)


def pass_three_hours():
    # Origins speak for an edition until two minutes after its last upload, and control looks every 20 s.
    time.sleep(150)
    for attempt in range(1, 5):
        # The leader takes the leap for a pause and steps down, and whoever notices that begins to count again. So the others
        # may call no election, and its chores wait until it leads again.
        first = leader(_control)
        others = ", ".join(str(replica.gid) for replica in _control if replica is not first)
        ports = ", ".join(str(replica.port + 3) for replica in _control)
        nft(f"table ip votes {{ chain o {{ type filter hook output priority 0; meta skgid {{ {others} }} tcp dport {{ {ports} }} drop; }}; }}")
        set_clock(attempt * (3 * 3600 + 60), True)
        say("three hours pass for control")
        time.sleep(5)
        set_clock(attempt * (3 * 3600 + 60), False)
        nft("delete table ip votes")
        until = now() + 45
        while now() < until:
            time.sleep(5)
            if len(editions_of("witness")) == 1:
                return
    raise RuntimeError("control never purged the edition that nobody plays")
