"""Half the boxes leave under a live crowd that is 6 s behind the edge. On this seed, the segment that players are promised just then is refused
to some of them, though its lowest rung fits many times over. With `control`, no boxes leave."""

import json
import pathlib

from rig import *

text = (pathlib.Path(__file__).resolve().parent.parent / "support" / "crowd_close.toml").read_text()
scenario = W / "crowd-close.toml"
scenario.write_text(text.rpartition("[[event]]")[0] if "control" in sys.argv else text)
run = subprocess.run([HC, "sim", scenario, "--seed", "77302", "--no-record", "--out", W / "sim"], capture_output=True, text=True)
if not (W / "sim" / "report.json").exists():
    raise RuntimeError(run.stdout + run.stderr)
refused = json.loads((W / "sim" / "report.json").read_text())["refused_per_100k"]
check(refused <= 20, f"at most 20 requests in 100,000 are refused: {refused:.0f}")
done()
