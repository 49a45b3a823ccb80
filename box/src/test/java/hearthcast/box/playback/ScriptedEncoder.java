package hearthcast.box.playback;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;

/** Writes a live ladder in 2 s segments, as HLS and as DASH. Each segment's bytes say where they came from. */
final class ScriptedEncoder {
    static final int SEGMENT_MS = 2000;

    final Path folder;
    int window = 4;

    /** Its segments have no timestamps, so only dates can show that its rungs are in step. */
    boolean isDated;

    /** Whether its manifests promise to keep all that they list. */
    boolean isEvent;

    /** Before each segment of a playlist. */
    String tags = "";

    private String run;
    private Instant started = Instant.parse("2026-01-01T00:00:00Z");
    private long writes;

    ScriptedEncoder(Path folder, String run) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.run = run;
    }

    void restart(String nextRun, int afterS) {
        run = nextRun;
        started = started.plusSeconds(afterS);
    }

    /** Each rung is its bandwidth in kbps. */
    void ladder(int... rungs) throws IOException {
        StringBuilder text = new StringBuilder("#EXTM3U\n");
        for (int rung : rungs) {
            text.append("#EXT-X-STREAM-INF:BANDWIDTH=%d000\n%d.m3u8\n".formatted(rung, rung));
        }
        write("top.m3u8", text.toString());
    }

    void segment(int number, int... rungs) throws IOException {
        int first = Math.max(0, number + 1 - window);
        StringBuilder representations = new StringBuilder();
        for (int rung : rungs) {
            write(rung + "-init.mp4", "init " + run);
            write(rung + "-" + number + ".m4s", run + " " + rung + " " + number);
            StringBuilder text = new StringBuilder(
                    "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"%d-init.mp4\"\n"
                            .formatted(first, rung));
            text.append(isEvent ? "#EXT-X-PLAYLIST-TYPE:EVENT\n" : "");
            text.append(isDated ? "#EXT-X-PROGRAM-DATE-TIME:" + started.plusSeconds(2L * first) + "\n" : "");
            for (int listed = first; listed <= number; listed++) {
                text.append(tags).append("#EXTINF:2,\n%d-%d.m4s\n".formatted(rung, listed));
            }
            write(rung + ".m3u8", text.toString());
            representations.append("<Representation id='%d' bandwidth='%d000'/>".formatted(rung, rung));
        }
        write("top.mpd", """
                <MPD type='dynamic' availabilityStartTime='%s' minimumUpdatePeriod='PT2S' timeShiftBufferDepth='PT%dS'>
                  <Period id='p'><AdaptationSet contentType='video'>
                    <SegmentTemplate startNumber='%d' initialization='$RepresentationID$-init.mp4' media='$RepresentationID$-$Number$.m4s'>
                      <SegmentTimeline><S t='%d' d='2' r='%d'/></SegmentTimeline>
                    </SegmentTemplate>%s
                  </AdaptationSet></Period>
                </MPD>
                """.formatted(
                        started, isEvent ? 86_400 : 8, first, 2 * first, number - first, representations));
    }

    void end(int... rungs) throws IOException {
        for (int rung : rungs) {
            write(rung + ".m3u8", Files.readString(folder.resolve(rung + ".m3u8")) + "#EXT-X-ENDLIST\n");
        }
        write("top.mpd", Files.readString(folder.resolve("top.mpd")).replace("dynamic", "static"));
    }

    List<String> manifests(String names) {
        return List.of(names.split(" ", -1)).stream()
                .map(name -> folder.resolve(name).toString())
                .toList();
    }

    void write(String name, String text) throws IOException {
        Files.setLastModifiedTime(Files.writeString(folder.resolve(name), text), FileTime.fromMillis(++writes * 1000));
    }
}
