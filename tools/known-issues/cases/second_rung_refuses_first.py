"""An application that has called `outlook` asks for one segment on two rungs, on an idle and healthy cluster. Neither request may
be refused for a reason that is untrue. The control asks for the lower rung only after the upper one has ended."""

from history_lib import *

PROGRAM = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.Path;
import java.time.Duration;

public class TwoRungs {
    public static void main(String[] a) throws Exception {
        try (ViewerClient viewer = ViewerClient.connect(Path.of(a[0]), Path.of(a[1]), null)) {
            Title title = viewer.findTitle("film");
            int top = title.top(2), lowest = title.lowest(top);
            Duration patient = Duration.ofSeconds(30);
            viewer.fetch(SegmentKey.of(title.id(), top, 0), patient, true, false).get();
            viewer.outlook(SegmentKey.of(title.id(), top, 1)).get();
            for (int i = 1; i < 64; i += 5) {
                long began = System.nanoTime();
                var upper = viewer.fetch(SegmentKey.of(title.id(), top, i), patient, false, false).handle((f, e) ->
                        (f != null ? "played" : e instanceof RefusedException r ? r.reason() : "other") + " " + (System.nanoTime() - began) / 1000000);
                if (a[2].equals("control")) upper.get();
                viewer.fetch(SegmentKey.of(title.id(), lowest, i), patient, false, false).get();
                System.out.println(upper.get());
                Thread.sleep(500);
            }
        }
    }
}
"""
ctl, led, org, sch = regions_cluster(regions=["r"], schedulers=1, origins=1, cap=400, start=False)
up(*[n.start() for n in ctl + org + sch["r"]])
hc("publish", ladder("film", 0, 64), "--title", "film", quiet=True, must=True)
out = subprocess.run(
    [*java(PROGRAM, "TwoRungs"), C / "join.json", W / "app", (sys.argv[1:] or ["trigger"])[0]],
    capture_output=True,
    text=True,
    timeout=150,
    check=True,
).stdout
rows = [(result, int(ms)) for result, ms in map(str.split, out.splitlines())]
say("the upper rung's result, and milliseconds of its 30 s:", rows)
untrue = collections.Counter(result for result, _ in rows if result in ("NO_SCHEDULER", "NO_CAPACITY", "TOO_SLOW"))
check(not untrue, f"no refusal blames a healthy scheduler or an idle origin: {dict(untrue)} of {len(rows)}")
done()
