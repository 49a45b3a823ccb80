package hearthcast.publisher.read;

import hearthcast.publisher.read.Rendition.Segment;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Reads where the segments of a single MP4 file lie, from its sidx box (ISO/IEC 14496-12, 8.16.3). */
public final class SegmentIndexBox {
    private static final int SIDX = 0x73696478;
    private static final int HEADER_BYTES = 8;

    /** Room for the 65,535 references that one box can hold. */
    private static final int MAX_BYTES = 1 << 20;

    /** A file's segments, each with its length in the timescale, and the media time at which the first starts. */
    public record Index(List<Segment> segments, List<Long> durations, long timescale, long time) {}

    private final PackageFiles files;
    private final long fileSize;
    private final List<Segment> segments = new ArrayList<>();
    private final List<Long> durations = new ArrayList<>();
    private long startMs;
    private long topTimescale = 1;
    private long topTime;

    private SegmentIndexBox(PackageFiles files, long fileSize, long startMs) {
        this.startMs = startMs;
        this.files = files;
        this.fileSize = fileSize;
    }

    /** Empty if the range holds no such box, as in WebM. {@code startMs} is where the file begins on the timeline. */
    public static Index index(PackageFiles files, Reference range, long startMs) {
        long size = files.stat(range).size();
        PackageFiles.end(range, size);
        SegmentIndexBox index = new SegmentIndexBox(files, size, startMs);
        try {
            index.add(range, true);
        } catch (BufferUnderflowException e) {
            throw PackageFiles.bad(range.where(), "the index of " + range.path() + " is cut short", e);
        }
        return new Index(index.segments, index.durations, index.topTimescale, index.topTime);
    }

    /** A box may point to further boxes, which point only to segments. Deeper indexes are left as larger segments. */
    private void add(Reference range, boolean top) {
        ByteBuffer in = ByteBuffer.wrap(files.read(range, range.offset(), (int) Math.min(range.length(), MAX_BYTES)));
        while (in.remaining() >= HEADER_BYTES) {
            int start = in.position();
            long boxEnd = start + Integer.toUnsignedLong(in.getInt());
            if (in.getInt() == SIDX) {
                addReferences(range, in, range.offset() + boxEnd, top);
                return;
            }
            in.position(boxEnd < in.position() ? in.limit() : (int) Math.min(boxEnd, in.limit()));
        }
    }

    private void addReferences(Reference range, ByteBuffer in, long boxEnd, boolean top) {
        boolean wide = in.getInt() >>> 24 != 0;
        in.getInt(); // The track's id.
        long timescale = Math.max(1, Integer.toUnsignedLong(in.getInt()));
        long time = wide ? in.getLong() : Integer.toUnsignedLong(in.getInt());
        topTimescale = top ? timescale : topTimescale;
        topTime = top ? time : topTime;
        long offset = boxEnd + Math.clamp(wide ? in.getLong() : Integer.toUnsignedLong(in.getInt()), 0, fileSize);
        for (int left = in.getInt() & 0xffff; left > 0; left--) {
            int typeAndSize = in.getInt();
            long duration = Integer.toUnsignedLong(in.getInt());
            long durationMs = Math.round((double) duration * 1000 / (double) timescale);
            in.getInt(); // Where decoding can start.
            Reference bytes = range.narrow(offset, typeAndSize & Integer.MAX_VALUE, range.where());
            offset = PackageFiles.end(bytes, fileSize);
            if (typeAndSize < 0 && top) {
                add(bytes, false);
            } else {
                segments.add(new Segment(bytes, startMs, Math.clamp(durationMs, 0, Integer.MAX_VALUE), false));
                durations.add(Math.round((double) duration * (double) topTimescale / (double) timescale));
                startMs += durationMs;
            }
        }
    }
}
