package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the ledger's log entries. An entry is a version byte, a kind byte and a big-endian body:
 *
 * <pre>
 * CLAIMS     runs of: box i64, term i64, count u8, then count times: number i32, bytes i32
 *            The top bit of the number marks a lease of a granted run, and that of the bytes a copy.
 *            The top bit of the box says that a {@link Depth}, u8, comes before the count.
 * CLOSE      atMs i64, groups i32 (not in version 1), then the period's name in UTF-8
 * RECONCILE  {@link Doubt.Carried} u8 (from version 3), then the names of the periods that were paid, in UTF-8 with a
 *            space between them
 * REMEMBER   encoded {@link Records}, as a forgotten close left them
 * </pre>
 *
 * Claims with neither mark nor a blind term are written as version 1, and those without a depth as version 2, so that replicas can be upgraded one at a time.
 *
 * Claims are receipts whose mint and proof have been checked; neither is logged. A run without claims is a recall: it
 * changes nothing, and asks for the box's highest term. An entry's result is an outcome byte for each claim, then that
 * term for each recall.
 */
public final class LedgerEntry {
    public static final byte VERSION = 3;

    static final int MAX_CLAIMS = 8_192;

    private static final byte FIRST_VERSION = 1;
    private static final byte SECOND_VERSION = 2;
    private static final byte CLAIMS = 1;
    private static final byte CLOSE = 2;
    private static final byte RECONCILE = 3;
    private static final byte REMEMBER = 4;
    private static final int MARK = Integer.MIN_VALUE;
    private static final int HEADER_BYTES = 2;
    private static final int RUN_BYTES = 2 * Long.BYTES + 2;
    private static final int CLAIM_BYTES = 2 * Integer.BYTES;
    private static final int MAX_RUN = 255;

    private final ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + MAX_CLAIMS * (RUN_BYTES + CLAIM_BYTES))
            .put(FIRST_VERSION)
            .put(CLAIMS);
    private long runBox;
    private long runTerm;
    private int runDepth;
    private int runCountAt;
    private int runCount;

    LedgerEntry() {}

    /** The entry that closes the open payout period. */
    public static byte[] closing(Periods.Closed period) {
        byte[] name = period.name().getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(HEADER_BYTES + Long.BYTES + Integer.BYTES + name.length)
                .put(SECOND_VERSION)
                .put(CLOSE)
                .putLong(period.atMs())
                .putInt(period.groups())
                .put(name)
                .array();
    }

    /** The entry that tells a restored group which periods were closed and paid. Those that it knows count for nothing. */
    public static byte[] reconciling(List<String> paid, Doubt.Carried carried) {
        byte[] names = String.join(" ", paid).getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(HEADER_BYTES + 1 + names.length)
                .put(VERSION)
                .put(RECONCILE)
                .put((byte) carried.ordinal())
                .put(names)
                .array();
    }

    /** The entry for {@link Accounts#rememberPaid}. */
    public static byte[] remembering(Records closed) {
        byte[] encoded = closed.encode();
        return ByteBuffer.allocate(HEADER_BYTES + encoded.length)
                .put(VERSION)
                .put(REMEMBER)
                .put(encoded)
                .array();
    }

    void claim(long box, long term, int depth, int number, int bytes, boolean ofRun, boolean isCopy) {
        if (depth > 0) {
            out.put(0, VERSION);
        } else if (out.get(0) == FIRST_VERSION && (ofRun || isCopy || TermIds.isBlind(term))) {
            out.put(0, SECOND_VERSION);
        }
        if (runCount == 0 || runCount == MAX_RUN || box != runBox || term != runTerm || depth != runDepth) {
            runBox = box;
            runTerm = term;
            runCount = 0;
            runDepth = depth;
            out.putLong(depth > 0 ? box | Long.MIN_VALUE : box).putLong(term);
            if (depth > 0) {
                out.put((byte) depth);
            }
            runCountAt = out.position();
            out.put((byte) 0);
        }
        out.put(runCountAt, (byte) ++runCount)
                .putInt(ofRun ? number | MARK : number)
                .putInt(isCopy ? bytes | MARK : bytes);
    }

    void recall(long box) {
        out.putLong(box).putLong(0).put((byte) 0);
        runCount = 0;
    }

    /** Returns the claims so far as an entry, and starts the next. */
    byte[] take() {
        byte[] entry = Arrays.copyOf(out.array(), out.position());
        out.put(0, FIRST_VERSION).position(HEADER_BYTES);
        runCount = 0;
        return entry;
    }

    /** An entry taken apart into columns, which are reused for the next. */
    static final class Decoded {
        final long[] boxes = new long[MAX_CLAIMS];
        final long[] terms = new long[MAX_CLAIMS];
        final int[] depths = new int[MAX_CLAIMS];

        /** For each run, the index after its last claim. */
        final int[] ends = new int[MAX_CLAIMS];

        private final int[] numbers = new int[MAX_CLAIMS];
        private final int[] bytes = new int[MAX_CLAIMS];
        final long[] recalled = new long[MAX_CLAIMS];
        int recalls;
        int runs;
        int claims;
        Periods.@Nullable Closed closing;

        @Nullable
        List<String> paid;

        Doubt.Carried carried = Doubt.Carried.UNKNOWN;

        @Nullable
        Records closed;

        int number(int claim) {
            return numbers[claim] & ~MARK;
        }

        boolean isOfRun(int claim) {
            return (numbers[claim] & MARK) != 0;
        }

        int bytes(int claim) {
            return bytes[claim] & ~MARK;
        }

        boolean isCopy(int claim) {
            return (bytes[claim] & MARK) != 0;
        }

        void read(ByteBuffer entry) {
            ByteBuffer in = entry.slice();
            byte version = in.get();
            byte kind = in.get();
            if (version < FIRST_VERSION || version > VERSION || kind < CLAIMS || kind > REMEMBER) {
                throw new IllegalStateException("the ledger's log holds an entry of version " + version + ", kind "
                        + kind + "; upgrade this replica");
            }
            closing = null;
            paid = null;
            closed = null;
            if (kind == CLOSE) {
                long atMs = in.getLong();
                int groups = version == FIRST_VERSION ? 0 : in.getInt();
                closing = new Periods.Closed(StandardCharsets.UTF_8.decode(in).toString(), atMs, groups);
            } else if (kind == REMEMBER) {
                closed = Records.decode(in);
                in.position(in.limit());
            } else if (kind == RECONCILE) {
                carried = version < VERSION ? Doubt.Carried.UNKNOWN : Doubt.Carried.values()[in.get()];
                paid = in.hasRemaining()
                        ? List.of(StandardCharsets.UTF_8.decode(in).toString().split(" "))
                        : List.of();
            }
            claims = 0;
            recalls = 0;
            runs = 0;
            while (in.hasRemaining()) {
                long box = in.getLong();
                long term = in.getLong();
                int depth = box < 0 ? in.get() : 0;
                int end = claims + Byte.toUnsignedInt(in.get());
                if (end == claims) {
                    recalled[recalls++] = box;
                    continue;
                }
                boxes[runs] = box & Long.MAX_VALUE;
                depths[runs] = depth;
                terms[runs] = term;
                ends[runs++] = end;
                for (; claims < end; claims++) {
                    numbers[claims] = in.getInt();
                    bytes[claims] = in.getInt();
                }
            }
        }
    }
}
