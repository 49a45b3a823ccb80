"""`check` does not refuse the folders of two different runs of one scenario. It reports broken promises that both runs kept,
and overwrites the first run's report with that. With `control`, the second run has another seed."""

from rig import *


def lab(*args):
    run = subprocess.run([HC, *map(str, args)], capture_output=True, text=True, timeout=170)
    say(args[0], "exits with", run.returncode, repr((run.stderr + run.stdout).replace(str(W), "")[-200:]))
    return run.returncode


scenario = ["sim", "scenarios/drill/two-crashes.toml", "--threads", "1", "--out"]
other = ["--seed", "8"] if "control" in sys.argv else ["--tune", "hedging=false"]
if lab(*scenario, W / "first") or lab(*scenario, W / "second", *other):
    raise RuntimeError("each run should keep its promises")
before = (W / "first/report.json").read_text()
status = lab("check", W / "first", W / "second")
after = (W / "first/report.json").read_text()
check(status == 2, f"check refuses folders of different runs (exit {status})")
check(before == after, f"the first run's report is left alone (it says {json.loads(after)['promises']})")
done()
