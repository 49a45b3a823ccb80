"""An application's first fetch, with a short deadline, must end in time. A late answer counts only if the library's own thread
computed for longer than the deadline, so waiting for a processor cannot cause it. Control: it has fetched before."""

from players_lib import *

PROGRAM = """
import hearthcast.client.ViewerClient;
import hearthcast.core.catalog.SegmentKey;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;

public class First {
    public static void main(String[] args) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Path.of(args[0]), Path.of(args[1]), null)) {
            int title = viewer.findTitle("film").id();
            long loop = Thread.getAllStackTraces().keySet().stream()
                    .filter(thread -> thread.getName().startsWith("hearthcast-viewer")).findAny().get().threadId();
            for (int i = 0; i < Integer.parseInt(args[3]); i++) {
                viewer.fetch(SegmentKey.of(title, 2, 20 + i), Duration.ofSeconds(30), true, false).get();
            }
            Thread.sleep(1000);
            var threads = ManagementFactory.getThreadMXBean();
            long cpu = threads.getThreadCpuTime(loop);
            long began = System.nanoTime();
            System.out.println(viewer.fetch(SegmentKey.of(title, 2, 0), Duration.ofMillis(Long.parseLong(args[2])), true, false)
                    .handle((_, _) -> "took " + (System.nanoTime() - began) / 1_000_000
                            + " computed " + (threads.getThreadCpuTime(loop) - cpu) / 1_000_000)
                    .get());
        }
    }
}
"""

cluster()
hc("publish", package("film", 32)[0], "--title", "film", must=True, quiet=True)
late = []
for run, deadline in enumerate((20, 30, 50, 50, 80)):
    log = f"app-{run}"
    library(PROGRAM, C / "join.json", W / "app", deadline, 10 * CONTROL, log=log).wait(120)
    took, computed = map(int, re.search(r"took (\d+) computed (\d+)", printed(log)).groups())
    say(f"deadline {deadline} ms: it took {took} ms, and computed for {computed} ms")
    if min(took, computed) > deadline:
        late.append((deadline, took))
check(not late, f"no first fetch is late by the library's own work; (deadline, ms): {late}")
finish()
