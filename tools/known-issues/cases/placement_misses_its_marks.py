"""At 80,000 requests a second, a shard is about three quarters busy, and sheds asks in bursts, so its p99.9 misses the mark of 30 ms.
With `control`, the rate is 30,000. Takes 10 minutes."""

from rig import *

rate = 30_000 if "control" in sys.argv else 80_000
for _ in range(3):
    run = subprocess.run([HC, "bench", "placement", "--mix", "homes", "--rate", str(rate)], capture_output=True, text=True)
    if run.returncode:
        raise RuntimeError(run.stdout + run.stderr)
    result = json.loads(run.stdout.splitlines()[-1])
    check(result["held"], f"p99.9 is within 30 ms: {result['p999_ms']}, of which the generator's is {result['generator_p999_ms']}")
    if FAILS:
        break
done()
