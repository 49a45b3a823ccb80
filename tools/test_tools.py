"""The parts of the tools that need no cluster. ToolsTest runs this."""
import os
import runpy
import sys
import tempfile
import threading
import unittest
from pathlib import Path

sys.dont_write_bytecode = True
TOOLS = Path(__file__).resolve().parent
sys.path += [str(TOOLS / "audit"), str(TOOLS / "shortage")]
import drill_rules
import sites
import takeovers
from cluster import Cluster, Stuck


class Closing(unittest.TestCase):
    def test_ends_the_commands_that_are_under_way(self):
        out = Path(self.enterContext(tempfile.TemporaryDirectory()))
        os.mkfifo(out / "pid")
        program = out / "program"
        program.write_text(f'#!/bin/sh\n[ "$1" = init ] && exit\necho $$ >"{out}/pid"\nexec sleep 60\n')
        program.chmod(0o755)
        cluster = Cluster(out, program)
        self.addCleanup(cluster.record.file.close)
        export = threading.Thread(target=cluster.attempt, args=("export", "ledger", "export"), daemon=True)
        export.start()
        pid = int((out / "pid").read_text())

        cluster.close()

        self.assertRaises(ProcessLookupError, os.kill, pid, 0)
        self.assertRaises(Stuck, cluster.command, "init")
        export.join()


class Freezes(unittest.TestCase):
    @staticmethod
    def trial(site, since, until):
        """A fault from 0 to 25 s, and a new segment every second but for that span in that site."""
        news = [(each, at) for each in takeovers.SITES for at in range(45) if each != site or not since < at < until]
        segments = [{"site": each, "at": at, "label": at, "outcome": "right"} for each, at in news]
        return {"fault": [{"at": 0}], "healed": [{"at": 25}], "finished": [{"at": 45}], "segment": segments}

    def test_count_though_they_end_before_the_trial(self):
        for name in takeovers.TRIALS:
            for site in takeovers.SITES:
                with self.subTest(name=name, site=site):
                    self.assertFalse(list(takeovers.freezes(name, self.trial(site, 26, 34))))
                    self.assertTrue(list(takeovers.freezes(name, self.trial(site, 26, 35))))

    def test_only_a_site_without_publisher_and_control_may_wait_out_a_cut(self):
        cases = [(name, site) for name in takeovers.TRIALS for site in takeovers.SITES]
        excused = [(name, site) for name, site in cases if not list(takeovers.freezes(name, self.trial(site, 0, 33)))]
        self.assertEqual(excused, [("cut-from-control", "west")])
        self.assertTrue(list(takeovers.freezes("cut-from-control", self.trial("west", 0, 34))))


class Shares(unittest.TestCase):
    @staticmethod
    def record(*parts):
        """The other sites claim the whole cap, and send these parts of it in the two outages."""
        bytes_per_s = sites.CAPS_MBPS["shortage"] * 125_000
        return {
            "usable": [{"at": 30, "part": 1}],
            "phase": [{"name": name, "began": 100 * n, "at": 100 * n + 30} for n, name in enumerate(sites.OUTAGES)],
            "egress": [{"began": 100 * n + s, "at": 100 * n + s, "sent": part * bytes_per_s * s} for n, part in enumerate(parts) for s in range(31)],
        }

    def test_have_moved_only_if_the_packets_say_so(self):
        self.assertFalse(list(sites.shares_move(self.record(0.9, 0.9))))
        self.assertTrue(list(sites.shares_move(self.record(0.65, 0.9))))
        self.assertTrue(list(sites.shares_move(self.record(0.9, 0.65))))


class Totals(unittest.TestCase):
    PROOFS = [(0, 300), (1, 400), (2, 500)]

    @staticmethod
    def record(receipts, proofs=PROOFS):
        """One grant, whose first lease was cut off. A segment has 500 bytes. Both lists pair a lease's number with bytes."""
        return {
            "scenario": {"catalog": {"ladder_kbps": [1], "segment_s": 4}},
            "spent": [{"lease": "7.1.0", "at_us": 1}],
            "carried": [{"lease": f"7.1.{n}", "count": count, "bytes": size, "at_us": 2} for n, size in proofs for count in ("received", "proven")],
            "receipts": [{"lease": f"7.1.{n}", "box": "7", "bytes": size, "state": "acked"} for n, size in receipts],
        }

    def test_honest_ones_pass(self):
        for receipts in [(2, 1200)], [(1, 700), (2, 500)], self.PROOFS:
            with self.subTest(receipts):
                self.assertEqual(list(drill_rules.paid_for_verified(self.record(receipts))), [])

    def test_others_fail(self):
        records = {
            "two overlap": self.record([(1, 700), (2, 1200)]),
            "more than was proved": self.record([(2, 1201)]),
            "less than was proved": self.record([(2, 1199)]),
            "named after a lease that was never proved": self.record([(3, 1200)]),
            "over a segment in one lease": self.record([(1, 801)], [(0, 300), (1, 501)]),
            "one proof counted twice": self.record([(2, 1700)], [*self.PROOFS, (2, 500)]),
        }
        for spoil in drill_rules.overlap, drill_rules.pass_a_segment:
            records[spoil.__name__] = self.record([(2, 1200)])
            spoil(records[spoil.__name__])
        for name, record in records.items():
            with self.subTest(name):
                self.assertRegex("".join(drill_rules.paid_for_verified(record)), "^receipt 7.1")


class Shortage(unittest.TestCase):
    def test_a_stall_fails_a_run(self):
        passes = runpy.run_path(str(TOOLS / "shortage" / "run"))["passes"]
        smooth = {"stalls": 0, "chooses_top_s": 3, "stopped": False, "from_cdn": 0, "silence_s": 1}
        self.assertTrue(passes(smooth))
        self.assertFalse(passes(smooth | {"stalls": 1}))


if __name__ == "__main__":
    unittest.main()
