"""An application's first fetches, with short deadlines, must end in time. A late answer counts only if the library's own
thread computed for longer than the deadline, so waiting for a processor cannot cause it. The control fetches with a long deadline first."""

from history_lib import *

PROGRAM = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.lang.management.*;
import java.nio.file.Path;
import java.time.Duration;

public class First {
    public static void main(String[] a) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Path.of(a[0]), Path.of(a[1]), null)) {
            Title title = viewer.findTitle("film");
            long loop = Thread.getAllStackTraces().keySet().stream().filter(t -> t.getName().startsWith("hearthcast-viewer")).findAny().get().threadId();
            ThreadMXBean threads = ManagementFactory.getThreadMXBean();
            if (a[3].equals("control")) for (int i = 20; i < 30; i++) viewer.fetch(SegmentKey.of(title.id(), 2, i), Duration.ofSeconds(30), true, false).get();
            Thread.sleep(1000);
            for (int i = 0; i < 6; i++) {
                long[] end = new long[2];
                long cpu = threads.getThreadCpuTime(loop), began = System.nanoTime();
                Object got = viewer.fetch(SegmentKey.of(title.id(), 2, i), Duration.ofMillis(Long.parseLong(a[2])), true, false).handle((f, e) -> {
                    end[0] = System.nanoTime(); end[1] = threads.getThreadCpuTime(loop);
                    return f != null ? "played" : e instanceof RefusedException r ? r.reason() : e;
                }).get();
                System.out.println(i + " " + (end[0] - began) / 1000000 + " " + (end[1] - cpu) / 1000000 + " " + got);
            }
        }
    }
}
"""
mode = (sys.argv[1:] or ["trigger"])[0]
ctl, led, org, sch = regions_cluster(regions=["r"], schedulers=1, origins=1, cap=400, start=False)
up(*[n.start() for n in ctl + org + sch["r"]])
hc("publish", ladder("film", 0, 32, scale=5), "--title", "film", quiet=True, must=True)
program, late = java(PROGRAM, "First"), []
for deadline in (50, 50, 50, 80, 80, 100, 100, 150, 150):
    out = subprocess.run(
        [*program, C / "join.json", W / "app", str(deadline), mode], capture_output=True, text=True, timeout=120, check=True
    ).stdout
    rows = [(int(i), int(took), int(cpu), got) for i, took, cpu, got in map(str.split, out.splitlines())]
    say(f"deadline {deadline} ms; (fetch, ms taken, ms computed, result):", rows)
    late += [(deadline, *row) for row in rows if min(row[1:3]) > deadline]
check(not late, f"no fetch was late by the library's own work: {late}; load {os.getloadavg()[0]:.0f}")
done()
