"""Under a few random schedules, service or the top rung is not back 40 s after the last fault has healed.
With `control`, the schedules are those of other seeds."""

from rig import *

for seed in (1, 2) if "control" in sys.argv else (910533, 910719, 930772):
    run = subprocess.run([HC, "sim", "--random", "1", "--seed", str(seed), "--out", W / str(seed)], capture_output=True, text=True)
    said = run.stdout + run.stderr
    late = [line for line in said.splitlines() if "did not return" in line]
    if run.returncode and not late:
        raise RuntimeError(said)
    check(not late, f"service returns under seed {seed} {late[:1]}")
done()
