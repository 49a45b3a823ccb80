"""A library viewer plays sound and video of a live channel, and so always has a request open. Keys are rotated, and the
old epoch is retired well after --over-s. The viewer must play on. Control: it pauses between requests."""

from players_lib import *

APP = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutionException;

public class App {
    public static void main(String[] args) throws Exception {
        ViewerClient viewer = ViewerClient.connect(Path.of(args[0]), Path.of(args[1]), null);
        Title title = viewer.findTitle("tv");
        for (int track = 2; track <= 3; track++) {
            int own = track;
            Thread.ofPlatform().start(() -> { try { play(viewer, title, own, Long.parseLong(args[2])); } catch (Exception e) { e.printStackTrace(); } });
        }
    }

    static int edge(ViewerClient viewer, long any) throws Exception {
        viewer.fetch(SegmentKey.whole(any), Duration.ofSeconds(2), false, false).exceptionally(_ -> null).get();
        return viewer.liveEdge(SegmentKey.rendition(any)).get();
    }

    static void play(ViewerClient viewer, Title title, int track, long pauseMs) throws Exception {
        long any = SegmentKey.of(title.id(), track, 0);
        for (int next = edge(viewer, any); ; ) {
            try {
                viewer.fetch(SegmentKey.withSequence(any, next), Duration.ofSeconds(8), false, false).get();
                System.out.println(System.currentTimeMillis() + " PLAYED " + track + " " + next++);
                Thread.sleep(pauseMs);
            } catch (ExecutionException e) {
                System.out.println(System.currentTimeMillis() + " REFUSED " + track + " " + ((RefusedException) e.getCause()).reason());
                Thread.sleep(((RefusedException) e.getCause()).retryAfterMs());
            }
        }
    }
}"""
cluster()
live = W / "pkg"
live.mkdir()
(live / "m.m3u8").write_text(
    '#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="a.m3u8"\n#EXT-X-STREAM-INF:BANDWIDTH=240000,AUDIO="a"\nv.m3u8\n'
)


def encode():
    for n in range(200):
        for kind, size in (("a", 16_000), ("v", 60_000)):
            (live / f"{kind}{n}.ts").write_bytes(random.randbytes(size))
            first = max(0, n - 5)
            (live / "new").write_text(
                f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
                + "".join(f"#EXTINF:2.0,\n{kind}{i}.ts\n" for i in range(first, n + 1))
            )
            os.rename(live / "new", live / f"{kind}.m3u8")
        time.sleep(2)


threading.Thread(target=encode, daemon=True).start()
time.sleep(1)
spawn([HC, "publish", live / "m.m3u8", "--title", "tv", "--live", "--cluster", C], "publisher")
wait("the channel", lambda: "tv" in hc("titles", quiet=True).stdout)
time.sleep(6)
library(APP, C / "join.json", W / "homes/app", 700 if CONTROL else 0)
wait("playing", lambda: printed().count("PLAYED") > 14)
hc("rotate-keys", "--over-s", "5", must=True)
time.sleep(30)
say("the viewer's file has epoch", json.loads((W / "homes/app/identity.json").read_text())["credentials"]["epoch"])
mark = len(printed())
began = time.time() * 1000
hc("rotate-keys", "--retire", must=True)
time.sleep(45)
rows = [line.split() for line in printed()[mark:].splitlines()]
played = [began] + [int(row[0]) for row in rows if row[1] == "PLAYED"] + [time.time() * 1000]
refused = collections.Counter(row[3] for row in rows if row[1] == "REFUSED")
gap = max(b - a for a, b in zip(played, played[1:])) / 1000
check(not refused and gap < 8, f"the viewer plays on after the retirement: longest gap {gap:.0f} s, refusals {dict(refused)}")
finish()
