package hearthcast.publisher.parts;

import hearthcast.BadInput;
import hearthcast.common.process.Ambient;
import hearthcast.origin.format.CmafChunks;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Representation;
import hearthcast.publisher.read.Representation.Slot;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A DASH segment that can be read while it is made: as a chunked answer, or as a local file that grows (DASH-IF's low-latency
 * modes). Thread-safe.
 */
public final class ChunkedSegment implements PartSource {
    private static final int READ_BYTES = 64 << 10;

    /**
     * What the segments of a representation share. It holds nothing of the MPD, which is not thread-safe.
     *
     * @param firstChunkUs how long after its start a segment may be asked for; 0 if the MPD does not tell
     * @param endTime the media time at which the period ends
     */
    private record Template(
            PackageFiles files, Function<Slot, Reference> names, long timescale, long firstChunkUs, double endTime) {}

    private final Template template;
    private final Slot before;
    private final Slot slot;
    private final byte[] initialization;

    /** Until parts show when a file is whole, the publisher takes each a segment late. So the one after that may be whole already. */
    private final boolean mayBeWhole;

    private ChunkedSegment(Template template, Slot before, Slot slot, byte[] initialization, boolean mayBeWhole) {
        this.mayBeWhole = mayBeWhole;
        this.template = template;
        this.before = before;
        this.slot = slot;
        this.initialization = initialization;
    }

    /** The segment that follows this one. Null unless the representation is CMAF in chunks, and its period goes on. */
    public static @Nullable PartSource after(
            Slot last, Representation one, byte @Nullable [] initialization, PackageFiles files) {
        if (!one.isChunked() || initialization == null || new CmafChunks(initialization, 0).timescale() <= 0) {
            return null;
        }
        double earlyUs = 1e6 * one.availabilityOffsetS();
        double lastUs = 1e6 * (double) last.duration() / (double) one.timescale();
        double leftMs = (double) one.period().endMs() - (double) one.endMs(last);
        Template template = new Template(
                files,
                one.names(),
                one.timescale(),
                earlyUs > 0 ? (long) Math.max(0, lastUs - earlyUs) : 0,
                (double) last.end() + leftMs * (double) one.timescale() / 1000);
        return new ChunkedSegment(template, last, last, initialization, false).at(last.end(), true);
    }

    @Override
    public String name() {
        return file().path();
    }

    @Override
    public int targetUs() {
        return PartCutter.targetUs(durationUs(), template.firstChunkUs);
    }

    @Override
    public boolean isTargetBinding() {
        return false;
    }

    @Override
    public @Nullable PartSource next(long length) {
        return at(slot.time() + length, false);
    }

    @Override
    public long read(Sink sink) throws IOException, InterruptedException {
        CmafChunks fragments = new CmafChunks(initialization, MOST_BYTES);
        PartCutter cutter = new PartCutter(fragments, durationUs(), part -> {
            template.files.checkPart(file(), part.media());
            sink.accept(part);
        });
        byte[] buffer = new byte[READ_BYTES];
        try (InputStream in = file().url() != null ? request() : open(cutter)) {
            byte[] there = in == null || file().url() != null
                    ? new byte[0]
                    : in.readNBytes(Math.min(in.available(), MOST_BYTES));
            long wholeLength = in == null ? slot.duration() : lengthIfWhole(there);
            if (in == null || wholeLength > 0) {
                return passOver(wholeLength);
            }
            fragments.add(there, there.length);
            cutter.cut();
            for (int count = in.read(buffer); count >= 0; count = in.read(buffer)) {
                fragments.add(buffer, count);
                cutter.cut();
            }
        }
        cutter.finish();
        return cutter.length(template.timescale);
    }

    private InputStream open(PartCutter cutter) throws IOException, InterruptedException {
        return GrowingFile.await(
                template.files,
                file(),
                template.names.apply(before),
                () -> template.names.apply(slot.next(slot.time() + cutter.length(template.timescale))),
                new Lull(targetUs()));
    }

    /** Its parts would be late, and players that counted on them would stall. */
    private long passOver(long length) throws IOException {
        if (!mayBeWhole) {
            throw new IOException("its files can be read only when they are whole");
        }
        return length;
    }

    /** 0 if there is clearly more to come. */
    private long lengthIfWhole(byte[] atFirstSight) throws IOException {
        CmafChunks fragments = new CmafChunks(initialization, MOST_BYTES);
        fragments.add(atFirstSight, atFirstSight.length);
        PartCutter cutter = new PartCutter(fragments, durationUs(), _ -> {});
        cutter.cut();
        return cutter.isShort() ? 0 : cutter.length(template.timescale);
    }

    /** Not before the MPD allows, since a CDN may remember that the file was missing. */
    private @Nullable InputStream request() throws IOException, InterruptedException {
        Ambient.here().sleep(TimeUnit.MICROSECONDS.toNanos(template.firstChunkUs));
        Lull lull = new Lull(targetUs());
        while (true) {
            try {
                return template.files.asItComes(file());
            } catch (BadInput | UncheckedIOException e) {
                if (e instanceof BadInput && !PackageFiles.isMissing(e)) {
                    throw e;
                }
                lull.pause(true, String.valueOf(e.getMessage()));
            }
        }
    }

    private @Nullable ChunkedSegment at(long time, boolean isFirst) {
        return (double) time >= template.endTime
                ? null
                : new ChunkedSegment(template, slot, slot.next(time), initialization, isFirst);
    }

    private Reference file() {
        return template.names.apply(slot);
    }

    /** As expected. */
    private long durationUs() {
        return Math.round(1e6 * (double) slot.duration() / (double) template.timescale);
    }
}
