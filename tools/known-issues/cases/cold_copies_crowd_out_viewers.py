"""With cold caches, viewers are still refused 40 s after the last fault, while the origin spends its cap on boxes' copies.
With `control`, the schedule is that of another seed."""

from rig import *

seed = 1 if "control" in sys.argv else 2000625
run = subprocess.run([HC, "sim", "--random", "1", "--seed", str(seed)], capture_output=True, text=True)
said = run.stdout + run.stderr
late = [line for line in said.splitlines() if "service did not return" in line]
if run.returncode and not late:
    raise RuntimeError(said)
check(not late, f"service returns under seed {seed} {late[:1]}")
done()
