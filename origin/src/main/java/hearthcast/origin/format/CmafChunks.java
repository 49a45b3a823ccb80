package hearthcast.origin.format;

import static hearthcast.origin.format.Containers.number;

import hearthcast.origin.format.Containers.Box;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a fragmented MP4 segment into its CMAF chunks as its bytes arrive (ISO/IEC 14496-12, 8.8). For one thread. */
public final class CmafChunks {
    private static final int BOX_HEAD_BYTES = 8;
    private static final int FIELD_BYTES = 4;

    // Which fields a track fragment's header has. The base offset takes two.
    private static final int BASE_OFFSET = 0x1;
    private static final int DEFAULT_DURATION = 0x8;
    private static final int DEFAULT_FLAGS = 0x20;

    // The same for a run of samples, and for each of those.
    private static final int RUN_FIELDS = 0x5;
    private static final int FIRST_FLAGS = 0x4;
    private static final int SAMPLE_FIELDS = 0xf00;

    private static final int SAMPLE_FLAGS = 0x400;

    private static final int NOT_SYNC = 0x10000;

    /**
     * A {@code moof}, the boxes before it, and its {@code mdat}.
     *
     * @param end where it ends in the segment
     * @param ticks how long it plays, in the {@link #timescale}
     */
    public record Fragment(int end, long ticks, boolean isIndependent) {}

    private final Box initialization;
    private final int mostBytes;
    private byte[] bytes = new byte[0];
    private int size;
    /** Where the next box begins. */
    private int scanned;

    private @Nullable Box described;

    public CmafChunks(byte[] initialization, int mostBytes) {
        this.initialization = Box.of(initialization);
        this.mostBytes = mostBytes;
    }

    /** Ticks in a second. Not above 0 unless the initialisation has one track, as CMAF's has. */
    public long timescale() {
        return initialization.find("moov", "trak").count() == 1
                ? initialization.field(12, 20, 4, "moov", "trak", "mdia", "mdhd")
                : 0;
    }

    public void add(byte[] more, int length) throws IOException {
        if (length > mostBytes - size) {
            throw new IOException("it is too large");
        }
        if (size + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, size + length, mostBytes));
        }
        System.arraycopy(more, 0, bytes, size, length);
        size += length;
    }

    /** How many bytes have been added. */
    public int size() {
        return size;
    }

    /** Whether they end inside a box or a chunk, once {@link #next} has given all that are whole. */
    public boolean isCutShort() {
        return scanned < size || described != null;
    }

    public byte[] copy(int from, int to) {
        return Arrays.copyOfRange(bytes, from, to);
    }

    /** Null until all of it has been added. */
    public @Nullable Fragment next() throws IOException {
        while (size - scanned >= BOX_HEAD_BYTES) {
            long length = number(bytes, scanned, FIELD_BYTES);
            if (length < BOX_HEAD_BYTES) {
                throw new IOException("a box has no length of 32 bits");
            } else if (length > size - scanned) {
                break;
            }
            int start = scanned;
            scanned += (int) length;
            String type = Containers.typeAt(bytes, start);
            Box track = described;
            if (type.equals("moof")) {
                described = Box.of(copy(start, scanned))
                        .find("moof", "traf")
                        .findFirst()
                        .orElseThrow(() -> new IOException("a fragment has no track"));
            } else if (type.equals("mdat") && track != null) {
                described = null;
                return new Fragment(scanned, ticks(track), (firstFlags(track) & NOT_SYNC) == 0);
            }
        }
        return null;
    }

    private long ticks(Box track) throws IOException {
        double ticks = 0;
        for (Box run : track.find("trun").toList()) {
            long flags = field(run, 0);
            long samples = field(run, 1);
            int first = 2 + Long.bitCount(flags & RUN_FIELDS);
            int apart = Long.bitCount(flags & SAMPLE_FIELDS);
            if (samples < 0 || (first + samples * apart) * FIELD_BYTES > run.end() - run.start()) {
                throw new IOException("a run of samples is cut short");
            }
            ticks += Fragments.ticksOf(run, byDefault(track, DEFAULT_DURATION, 3));
        }
        if (ticks < 0 || ticks > Integer.MAX_VALUE) {
            throw new IOException("a fragment has no possible duration");
        }
        return (long) ticks;
    }

    private long firstFlags(Box track) {
        Box run = track.find("trun").findFirst().orElse(null);
        long flags = run == null ? 0 : field(run, 0);
        int own = (flags & FIRST_FLAGS) != 0 ? FIRST_FLAGS : SAMPLE_FLAGS;
        return run == null || (flags & own) == 0
                ? byDefault(track, DEFAULT_FLAGS, 5)
                : field(run, 2 + Long.bitCount(flags & (RUN_FIELDS | SAMPLE_FIELDS) & (own - 1)));
    }

    /** What the fragment's header says of all its samples, or else that field of the initialisation's {@code trex}. */
    private long byDefault(Box track, int which, int inMovie) {
        Box header = track.find("tfhd").findFirst().orElse(null);
        long flags = header == null ? 0 : field(header, 0);
        return header != null && (flags & which) != 0
                ? field(header, 2 + Long.bitCount(flags & (which - 1)) + (int) (flags & BASE_OFFSET))
                : initialization
                        .find("moov", "mvex", "trex")
                        .mapToLong(defaults -> field(defaults, inMovie))
                        .findFirst()
                        .orElse(0);
    }

    private static long field(Box box, int place) {
        return number(box.bytes(), box.start() + place * FIELD_BYTES, FIELD_BYTES);
    }
}
