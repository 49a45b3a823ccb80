"""`check` says that the cap was kept for a record whose egress file has lost its end, and with it a breach of the cap,
if the cut falls between two rows. With `control`, it falls a byte earlier."""
from rig import *
import re

out = W / "run"; check_record = lambda: subprocess.run([HC, "check", out], capture_output=True, timeout=120).returncode
run = subprocess.run([HC, "sim", "scenarios/town-blackout.toml", "--out", out, "--threads", "2"], check=True, capture_output=True, text=True, timeout=240)
say("the simulation:", re.findall(r"receipts_\w+=\d+", run.stdout + run.stderr))
egress = max(out.glob("record/egress-*.csv"), key=lambda file: file.stat().st_size); rows = egress.read_text().splitlines(keepends=True)
at = len(rows) * 97 // 100; rows[at] = rows[at].split(",")[0] + ",5000000000\n"; egress.write_text("".join(rows))
if check_record() != 1: raise RuntimeError("the whole record should fail")
kept = "".join(rows[:at]); egress.write_text(kept[:-1] if "control" in sys.argv else kept); status = check_record()
check(status != 0, f"a record that has lost {len(rows) - at} of its {len(rows)} rows of egress does not pass: check exits with {status}"); done()
