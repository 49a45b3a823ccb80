"""In world 930182, caches are empty and shards stay behind for minutes, so over a tenth of requests are refused without need.
With `control`, the world is that of another seed."""

import csv

from rig import *

seed = 930181 if "control" in sys.argv else 930182
run = subprocess.run([HC, "worlds", "--count", "1", "--seed", str(seed), "--boxes", "200", "--out", W], capture_output=True, text=True)
if not (W / "worlds.csv").exists():
    raise RuntimeError(run.stdout + run.stderr)
[world] = csv.DictReader((W / "worlds.csv").read_text().splitlines())
needless = float(world["refused_per_100k"]) - float(world["bound_refused_per_100k"])
check(needless <= 1_000, f"world {seed} refuses at most 1,000 in 100,000 above its bound: {needless:.0f}")
done()
