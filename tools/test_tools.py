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


class Shortage(unittest.TestCase):
    def test_a_stall_fails_a_run(self):
        passes = runpy.run_path(str(TOOLS / "shortage" / "run"))["passes"]
        smooth = {"stalls": 0, "chooses_top_s": 3, "stopped": False, "from_cdn": 0, "silence_s": 1}
        self.assertTrue(passes(smooth))
        self.assertFalse(passes(smooth | {"stalls": 1}))


if __name__ == "__main__":
    unittest.main()
