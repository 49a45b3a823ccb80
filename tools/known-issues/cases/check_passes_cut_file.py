"""`check` passes a record whose egress file ends in mid-row, if the cut falls inside the row's last number.
With `control`, the cut falls a few bytes earlier, inside the same row's first number."""

from rig import *

out = W / "run"


def check_record():
    run = subprocess.run([HC, "check", out], capture_output=True, text=True, timeout=120)
    say("check exits with", run.returncode, repr(run.stdout[-400:]))
    return run.returncode


subprocess.run([HC, "sim", "scenarios/town-blackout.toml", "--out", out, "--threads", "2"], check=True, capture_output=True, timeout=170)
egress = max(out.glob("record/egress-*.csv"), key=lambda file: file.stat().st_size)
rows = egress.read_text().splitlines()

# Near the end of the run, the origin sends far more than its cap. The check must see that.
at = len(rows) * 97 // 100
rows[at + 1] = rows[at + 1].split(",")[0] + ",5000000000"
egress.write_text("\n".join(rows) + "\n")
if check_record() != 1:
    raise RuntimeError("the whole record should fail")

# A power cut takes the file's end, from the middle of the row before that.
time_us, size = rows[at].split(",")
stump = time_us[:-1] if "control" in sys.argv else f"{time_us},{size[:1]}"
egress.write_text("\n".join(rows[:at]) + "\n" + stump)
say(f"{len(rows) - at - 1} of {len(rows)} rows are gone, and the row {rows[at]!r} now ends the file as {stump!r}")
check(check_record() != 0, "a record whose egress ends in mid-row does not pass")
done()
