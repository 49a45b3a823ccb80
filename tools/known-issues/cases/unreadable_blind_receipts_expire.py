"""A box started in a short outage of the ledger, and has been credited since. Its `receipts` cannot be read at its next two starts, and can at the third.
With `control`, the ledger answers at the first start."""
from rig import *
CONTROL = "control" in sys.argv[1:]
os.environ["HEARTHCAST_JAVA_OPTS"] += " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4"
BAD_BLOCK = r'''
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int fd, void *to, size_t bytes) {
    struct stat file, bad;
    if (!fstat(fd, &file) && S_ISREG(file.st_mode) && !stat(getenv("BAD_FILE"), &bad) && file.st_dev == bad.st_dev && file.st_ino == bad.st_ino) {
        errno = EIO;
        return -1;
    }
    return syscall(SYS_read, fd, to, bytes);
}'''
subprocess.run(["gcc", "-shared", "-fPIC", "-x", "c", "-o", W / "bad.so", "-"], input=BAD_BLOCK, text=True, check=True)
_, led, _, _ = cluster(); top, want = package("film", 48, 200_000); hc("publish", top, "--title", "film", must=True, quiet=True)
b = box("b"); held = lambda: int(b.m("box_receipts_held")); viewers = iter(range(9))
def stop(n): n.p.terminate(); n.p.wait()
def lend():
    v = viewer(f"v{next(viewers)}").start(); up(v); before = b.m("box_uploaded_bytes_total"); load = Load([v], want)
    wait("uploads", lambda: b.m("box_uploaded_bytes_total") > before + 4e6); load.stop(); time.sleep(2); stop(v)
if not CONTROL: [l.cut() for l in led]
up(b.start()); wait("a cache", lambda: b.m("box_cache_segments") >= 32)
if not CONTROL: [l.heal() for l in led]
lend(); wait("credit", lambda: verdicts(led)["credited"]); lend(); unsent = held(); stop(b); say(unsent, "receipts are unsent")
if not unsent: raise RuntimeError("no unsent receipts")
os.link(b.data / "receipts", W / "bad"); b.env = {"LD_PRELOAD": str(W / "bad.so"), "BAD_FILE": str(W / "bad")}
up(b.start()); time.sleep(6); lend(); stop(b)
up(b.start()); time.sleep(6); lend(); drained([b]); stop(b)
before = total(export()); b.env = {}; up(b.start()); time.sleep(11); drained([b]); after = total(export())
check(verdicts(led)["expired"] == 0 and after[0] - before[0] >= unsent, f"the {unsent} receipts that came back are credited: {before} -> {after}, {verdicts(led)}")
done()
