"""Every sync of the ledger's three disks takes 3 s, and its leader pauses. Another is elected, and stays. Takes 4 minutes."""
from rig import *

SLOW = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>
#define SLOW(f) int f(int fd) { if (!access(getenv("SLOW_WHILE"), F_OK)) sleep(3); return ((int (*)(int)) dlsym(RTLD_NEXT, #f))(fd); }
SLOW(fsync) SLOW(fdatasync)
"""
subprocess.run(["gcc", "-shared", "-fPIC", "-o", W / "slow.so", "-x", "c", "-", "-ldl"], input=SLOW, text=True, check=True)
ctl, led, org, sch = cluster(start=False)
for n in led: n.env = {"LD_PRELOAD": str(W / "slow.so"), "SLOW_WHILE": str(W / "slow")}
up(*[n.start() for n in ctl + led + org + sch])
first = leader(led); others = [n for n in led if n is not first]
if "control" not in sys.argv[1:]: (W / "slow").touch()
first.pause(); began = now()
leading = lambda: [n for n in others if n.m("replica_leader") == 1]
while now() - began < 120 and not leading(): time.sleep(.5)
elected = leading()
check(elected, f"another replica leads after {now() - began:.0f} s")
first.resume(); time.sleep(45)
check(elected and leading() == elected, "and still does 45 s later")
check(hc("ledger", "export").returncode == 0, "the ledger answers")
done()
