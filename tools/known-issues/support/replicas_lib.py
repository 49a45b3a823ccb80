"""What the cases on replication and control share."""

from rig import *

CONTROL = sys.argv[1:2] == ["control"]
FILE = C / "cluster.toml"


def edit(old, new):
    text = FILE.read_text()
    assert old in text, old
    FILE.write_text(text.replace(old, new, 1))


def entry(table, port, raft=False):
    return f"[[{table}]]\nport = {port}\nadmin_port = {port + 1}\nmetrics_port = {port + 2}\n" + (
        f"raft_port = {port + 3}\n" if raft else ""
    )


def ledger_group(number):
    return "".join(entry("ledger", 7100 + 10 * i, True) for i in range(3 * number, 3 * number + 3))


def health(node):
    status, body, _ = get(node.port + 2, "/health", timeout=3)
    return status, body.decode().strip().replace(str(W) + "/", "")


def within(seconds, f):
    """The first true value of f, or None."""
    end = now() + seconds
    while now() < end:
        if r := f():
            return r
        time.sleep(0.5)


def status_passes(seconds=40):
    return bool(within(seconds, lambda: hc("status", quiet=True).returncode == 0))


def play(home, paths):
    """How many of these requests got each status."""
    return dict(collections.Counter(home.get(p)[0] for p in paths))


BAD_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <unistd.h>
/* The link $BAD_DISK says how the disk under replica/ behaves: "hang", or the share of calls in 1,000 that fail. */
static int fails(int fd, const char *path) {
    char mode[16] = {0}, name[64], target[1024] = {0};
    if (readlink(getenv("BAD_DISK"), mode, 15) < 0) return 0;
    if (!path) { sprintf(name, "/proc/self/fd/%d", fd); if (readlink(name, target, 1023) < 0) return 0; path = target; }
    if (!strstr(path, "/replica/")) return 0;
    if (mode[0] == 'h') { while (readlink(getenv("BAD_DISK"), mode, 15) >= 0) usleep(50000); return 0; }
    unsigned r = 0; if (getrandom(&r, sizeof r, 0) < 0 || r % 1000 >= (unsigned) atoi(mode)) return 0;
    errno = EIO; return 1;
}
#define WRAP(type, f, fd, path, params, args) type f params { static type (*real) params; if (!real) real = dlsym(RTLD_NEXT, #f); return fails(fd, path) ? -1 : real args; }
WRAP(int, fsync, fd, 0, (int fd), (fd))
WRAP(int, fdatasync, fd, 0, (int fd), (fd))
WRAP(ssize_t, write, fd, 0, (int fd, const void *b, size_t n), (fd, b, n))
WRAP(ssize_t, pwrite64, fd, 0, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at))
WRAP(int, ftruncate64, fd, 0, (int fd, off64_t n), (fd, n))
WRAP(int, rename, 0, a, (const char *a, const char *b), (a, b))
WRAP(int, unlink, 0, a, (const char *a), (a))
"""


class Disk:
    """Lets the disk of one replica hang or fail. Make it before the replica starts."""

    def __init__(s, node):
        lib = W / "bad_disk.so"
        s.flag = W / f"{node.name}.disk"
        if not lib.exists():
            subprocess.run(["gcc", "-shared", "-fPIC", "-O1", "-o", lib, "-x", "c", "-", "-ldl"], input=BAD_DISK, text=True, check=True)
        node.env = {"LD_PRELOAD": str(lib), "BAD_DISK": str(s.flag)}

    def hang(s):
        s.flag.symlink_to("hang")

    def fail(s, per_thousand):
        s.flag.symlink_to(str(per_thousand))

    def mend(s):
        s.flag.unlink()
