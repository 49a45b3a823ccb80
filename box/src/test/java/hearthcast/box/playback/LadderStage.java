package hearthcast.box.playback;

import static hearthcast.box.playback.ScriptedEncoder.SEGMENT_MS;

import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.channel.LiveChannel;
import hearthcast.publisher.live.LiveEnv;
import hearthcast.publisher.read.Input;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;

/** A stage for HLS packagers whose playlists are stepped and restarted one by one. */
abstract class LadderStage extends ChannelStage {
    static final String GAP = "gap";

    final LiveEnv env = new LiveEnv(() -> Instant.EPOCH.plusMillis(1_000_000 + nowMs), Runnable::run);

    /** A segment as a newcomer gets it. */
    record Seen(long number, long discontinuities, double seconds, String content) {}

    /** Its renditions {@code sound} and {@code subs} are alternative ones. */
    final class Packager {
        int window = Integer.MAX_VALUE;
        boolean saysEvent = true;

        /** Before the segment of this number. */
        IntFunction<String> tags = _ -> "";

        /** By rendition and number. Null for one that says where it came from. */
        BiFunction<String, Integer, String> contents = (_, _) -> null;

        final ScriptedEncoder files;
        private final String name;
        private final Map<String, Integer> runs = new HashMap<>();
        private final Map<String, Integer> firsts = new HashMap<>();
        private final Map<String, Integer> nexts = new HashMap<>();
        private List<String> renditions;

        Packager(String name, String... renditions) throws IOException {
            this.name = name;
            files = new ScriptedEncoder(folder.resolve(name), name);
            list(renditions);
            restart(0);
        }

        /** Writes the top playlist. */
        void list(String... names) throws IOException {
            renditions = List.of(names);
            StringBuilder text = new StringBuilder("#EXTM3U\n");
            for (String one : names) {
                text.append(
                        switch (one) {
                            case "sound" -> "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"a\",NAME=\"en\",URI=\"sound.m3u8\"\n";
                            case "subs" -> "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"s\",NAME=\"en\",URI=\"subs.m3u8\"\n";
                            default ->
                                "#EXT-X-STREAM-INF:BANDWIDTH=%d000\n%s.m3u8\n"
                                        .formatted(renditions.indexOf(one) + 1, one);
                        });
            }
            files.write("top.m3u8", text.toString());
        }

        /** All renditions, if none is named. */
        void restart(int first, String... only) {
            for (String one : only.length == 0 ? renditions : List.of(only)) {
                runs.merge(one, 1, Integer::sum);
                firsts.put(one, first);
                nexts.put(one, first);
            }
        }

        /** Adds so many segments at once. */
        void make(int count, String... only) throws IOException {
            for (String one : only.length == 0 ? renditions : List.of(only)) {
                int until = nexts.merge(one, count, Integer::sum);
                for (int n = until - count; n < until; n++) {
                    String label = "%s%d %s %d".formatted(name, runs.get(one), one, n);
                    String own = one.equals("subs") ? "WEBVTT\n\nNOTE " + label : label;
                    files.write(file(one, n), contents.apply(one, n) == null ? own : contents.apply(one, n));
                }
                int first = Math.max(firsts.get(one), until - window);
                StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-TARGETDURATION:2\n")
                        .append("#EXT-X-MEDIA-SEQUENCE:%d\n".formatted(first))
                        .append(saysEvent ? "#EXT-X-PLAYLIST-TYPE:EVENT\n" : "");
                for (int n = first; n < until; n++) {
                    text.append(tags.apply(n))
                            .append("#EXTINF:2,\n")
                            .append(file(one, n).replaceFirst(".*/", "") + "\n");
                }
                files.write(one + ".m3u8", text.toString());
            }
        }

        /** Adds them as they are due. */
        void play(int count, String... only) throws IOException {
            for (int left = count; left > 0; left--) {
                make(1, only);
                pass(SEGMENT_MS);
            }
        }

        Packager sliding(int length) {
            window = length;
            saysEvent = false;
            return this;
        }

        private static String file(String rendition, int number) {
            return rendition + "-" + number + (rendition.equals("subs") ? ".vtt" : ".ts");
        }
    }

    @BeforeEach
    void setClocks() {
        cluster.clocks = () -> Map.of(0, nowMs);
    }

    /** In place of any other. */
    void publish(Packager source, boolean standby) {
        running.clear();
        Input input = new Input(source.files.manifests("top.m3u8"), SourceAccess.NONE);
        running.add(new LiveChannel(cluster, "tv", input, 3000, standby, env, notices::add));
    }

    List<Seen> seen(String rendition) throws Exception {
        List<Seen> seen = new ArrayList<>();
        long number = 0;
        long count = 0;
        double seconds = 0;
        boolean isGap = false;
        for (PlaylistLine line : PlaylistLine.split(cluster.text("tv/" + rendition + ".m3u8"))) {
            switch (line.tag()) {
                case "EXT-X-MEDIA-SEQUENCE" -> number = Long.parseLong(line.value());
                case "EXT-X-DISCONTINUITY-SEQUENCE" -> count = Long.parseLong(line.value());
                case "EXT-X-DISCONTINUITY" -> count++;
                case "EXTINF" -> seconds = Double.parseDouble(line.value().replace(",", ""));
                case "EXT-X-GAP" -> isGap = true;
                default -> {}
            }
            if (line.isUri()) {
                String content = isGap ? GAP : cluster.text("tv/" + line.text());
                seen.add(new Seen(number++, count, seconds, content.replace("WEBVTT\n\nNOTE ", "")));
                isGap = false;
            }
        }
        return seen;
    }

    /** Such as {@code a1 0..9, gap x2 | a2 0..3}, with a bar for each discontinuity. */
    String outline(String rendition) throws Exception {
        List<Seen> seen = seen(rendition);
        StringBuilder text = new StringBuilder();
        for (int from = 0, until = 1; from < seen.size(); until++) {
            if (until < seen.size() && follows(seen.get(until - 1), seen.get(until))) {
                continue;
            }
            String[] first = seen.get(from).content.split(" ", -1);
            String[] last = seen.get(until - 1).content.split(" ", -1);
            text.append(first[0].strip() + " " + (first.length < 3 ? "x" + (until - from) : first[2] + ".." + last[2]));
            if (until < seen.size()) {
                text.append(seen.get(until).discontinuities > seen.get(from).discontinuities ? " | " : ", ");
            }
            from = until;
        }
        return text.toString();
    }

    private static boolean follows(Seen before, Seen after) {
        String[] one = before.content.split(" ", -1);
        String[] next = after.content.split(" ", -1);
        return before.discontinuities == after.discontinuities
                && one[0].equals(next[0])
                && (one.length < 3 || Integer.parseInt(one[2]) + 1 == Integer.parseInt(next[2]));
    }
}
