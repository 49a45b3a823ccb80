package hearthcast.box.playback;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a live MPD of programme and ads, in 2 s segments whose bytes say what they are. */
final class AdPackager {
    static final long BEGAN_MS = Instant.parse("2026-01-01T00:00:00Z").toEpochMilli();
    static final int SEGMENT_MS = 2000;

    enum Addressing {
        TIMELINE,
        CLOCK,
        LIST,
        INDEX
    }

    /**
     * A period. Its segments start at multiples of 2 s of media time, so its first and last may reach outside it.
     *
     * @param offsetMs the media time at which it starts
     * @param ids of its representations: the sound's, then the rungs' from the top
     * @param leadMs for a stored ad, how long before its start it is listed whole; otherwise -1
     */
    record Period(long startMs, long endMs, long offsetMs, Addressing addressing, List<String> ids, long leadMs) {
        static Period show(long startMs, long endMs, Addressing addressing, int rungs) {
            return new Period(
                    startMs,
                    endMs,
                    addressing == Addressing.TIMELINE ? startMs : 0,
                    addressing,
                    ids("show", rungs),
                    -1);
        }

        static Period ad(long startMs, long endMs, Addressing addressing, String name, int rungs, long leadMs) {
            return new Period(startMs, endMs, 0, addressing, ids(name, rungs), leadMs);
        }

        private static List<String> ids(String name, int rungs) {
            return IntStream.rangeClosed(0, rungs).mapToObj(n -> name + "-" + n).toList();
        }

        /** The media times of its segments. */
        List<Long> times() {
            return Stream.iterate(
                            offsetMs - offsetMs % SEGMENT_MS, time -> atMs(time) < endMs, time -> time + SEGMENT_MS)
                    .toList();
        }

        long atMs(long time) {
            return startMs + time - offsetMs;
        }

        String label(String id, long time) {
            return startMs + " " + id + " " + time;
        }

        private long madeMs(long time) {
            return leadMs >= 0 ? startMs - leadMs : Math.min(atMs(time) + SEGMENT_MS, endMs);
        }
    }

    final List<Period> periods;
    final Path top;
    long depthMs = 30_000;
    int segmentBytes = 40;

    private final Path folder;
    private String written = "";

    AdPackager(Path folder, List<Period> periods) throws IOException {
        this.folder = Files.createDirectories(folder);
        this.periods = periods;
        this.top = folder.resolve("top.mpd");
    }

    /** Breaks of up to three ads, with ids, ladders, lengths and addressing of their own. */
    static List<Period> schedule(Random random) {
        Addressing live = Addressing.values()[random.nextInt(Addressing.INDEX.ordinal())];
        int rungs = 1 + random.nextInt(3);
        List<Period> periods = new ArrayList<>();
        for (long atMs = 0; ; ) {
            periods.add(Period.show(atMs, atMs + 10_000 + lengthMs(random), live, rungs));
            atMs = periods.getLast().endMs;
            if (atMs > 70_000) {
                return periods;
            }
            long listedMs = atMs - random.nextInt(3) * 4000L;
            for (int ads = random.nextInt(4); ads > 0; ads--) {
                periods.add(Period.ad(
                        atMs,
                        atMs + lengthMs(random),
                        Addressing.values()[random.nextInt(Addressing.values().length)],
                        random.nextBoolean() ? "show" : "ad" + atMs,
                        1 + random.nextInt(4),
                        atMs - listedMs));
                atMs = periods.getLast().endMs;
            }
        }
    }

    private static long lengthMs(Random random) {
        return SEGMENT_MS * (1L + random.nextInt(6)) + (random.nextBoolean() ? 0 : 500L * random.nextInt(4));
    }

    long endMs() {
        return periods.getLast().endMs;
    }

    byte[] content(Period period, String id, long time) {
        return Arrays.copyOf((period.label(id, time) + "|").getBytes(UTF_8), segmentBytes);
    }

    /** Brings the folder to how it is so long into the stream. */
    void writeAt(long nowMs) throws IOException {
        StringBuilder body = new StringBuilder();
        for (Period period : periods) {
            List<Long> made = period.times().stream()
                    .filter(time -> period.madeMs(time) <= nowMs)
                    .toList();
            boolean isListed = !made.isEmpty() || (period.addressing == Addressing.CLOCK && period.startMs <= nowMs);
            if (isListed && period.endMs > nowMs - depthMs) {
                List<Long> listed = made.stream()
                        .filter(time -> period.atMs(time) + SEGMENT_MS > nowMs - depthMs)
                        .toList();
                body.append(write(period, listed));
            }
        }
        String kind = nowMs >= endMs()
                ? "type='static' mediaPresentationDuration='%s'".formatted(duration(endMs()))
                : "type='dynamic' minimumUpdatePeriod='PT2S' timeShiftBufferDepth='%s'".formatted(duration(depthMs));
        String text =
                "<MPD %s availabilityStartTime='%s'>%s</MPD>".formatted(kind, Instant.ofEpochMilli(BEGAN_MS), body);
        if (!text.equals(written) && !body.isEmpty()) {
            written = text;
            Files.setLastModifiedTime(Files.writeString(top, text), FileTime.fromMillis(BEGAN_MS + nowMs));
        }
    }

    private String write(Period period, List<Long> times) throws IOException {
        StringBuilder rungs = new StringBuilder();
        String sound = "";
        for (String id : period.ids) {
            int rank = period.ids.indexOf(id);
            String text = "<Representation id='%s' bandwidth='%d'>%s</Representation>"
                    .formatted(id, rank == 0 ? 64_000 : 900_000 / rank, write(period, id, times));
            sound = rank == 0 ? text : sound;
            rungs.append(rank == 0 ? "" : text);
        }
        return """
                <Period id='p%d' start='%s'%s><AdaptationSet mimeType='video/mp4'>%s</AdaptationSet>
                <AdaptationSet mimeType='audio/mp4'>%s</AdaptationSet></Period>""".formatted(
                        period.startMs,
                        duration(period.startMs),
                        period.leadMs >= 0 ? " duration='" + duration(period.endMs - period.startMs) + "'" : "",
                        rungs,
                        sound);
    }

    private String write(Period period, String id, List<Long> times) throws IOException {
        String name = period.startMs + "-" + id;
        if (period.addressing == Addressing.INDEX) {
            return writeIndexed(period, id, name + ".mp4");
        }
        put(period, name + "-init.mp4", init(period, id), period.startMs);
        boolean isNumbered = period.addressing != Addressing.TIMELINE;
        StringBuilder urls = new StringBuilder();
        for (long time : times) {
            String file = name + "-" + (isNumbered ? time / SEGMENT_MS + 1 : time) + ".m4s";
            put(period, file, content(period, id, time), period.madeMs(time));
            urls.append("<SegmentURL media='").append(file).append("'/>");
        }
        String template = "<SegmentTemplate timescale='1000' presentationTimeOffset='%d' initialization='%s-init.mp4' "
                .formatted(period.offsetMs, name);
        return switch (period.addressing) {
            case CLOCK -> template + "duration='2000' media='" + name + "-$Number$.m4s'/>";
            case LIST ->
                "<SegmentList timescale='1000' duration='2000' startNumber='%d'><Initialization sourceURL='%s-init.mp4'/>%s</SegmentList>"
                        .formatted(times.getFirst() / SEGMENT_MS + 1, name, urls);
            default ->
                template
                        + "media='%s-$Time$.m4s'><SegmentTimeline><S t='%d' d='2000' r='%d'/></SegmentTimeline></SegmentTemplate>"
                                .formatted(name, times.getFirst(), times.size() - 1);
        };
    }

    static byte[] init(Period period, String id) {
        return (period.startMs + " " + id + " init|").getBytes(UTF_8);
    }

    private String writeIndexed(Period period, String id, String name) throws IOException {
        List<Long> times = period.times();
        ByteBuffer index = ByteBuffer.allocate(32 + 12 * times.size());
        index.putInt(index.capacity())
                .put("sidx".getBytes(UTF_8))
                .putInt(0)
                .putInt(1)
                .putInt(1000);
        index.putInt(0).putInt(0).putInt(times.size());
        times.forEach(_ -> index.putInt(segmentBytes).putInt(SEGMENT_MS).putInt(0));
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.writeBytes(init(period, id));
        int at = file.size();
        file.writeBytes(index.array());
        times.forEach(time -> file.writeBytes(content(period, id, time)));
        put(period, name, file.toByteArray(), 0);
        return "<BaseURL>%s</BaseURL><SegmentBase indexRange='%d-%d'/>".formatted(name, at, at + index.capacity() - 1);
    }

    /** A stored ad was made the day before. */
    private void put(Period period, String name, byte[] content, long madeMs) throws IOException {
        Path file = folder.resolve(name);
        if (!Files.exists(file)) {
            long dateMs = BEGAN_MS + (period.leadMs >= 0 ? -86_400_000 : madeMs);
            Files.setLastModifiedTime(Files.write(file, content), FileTime.fromMillis(dateMs));
        }
    }

    private static String duration(long ms) {
        return "PT" + ms / 1000.0 + "S";
    }
}
