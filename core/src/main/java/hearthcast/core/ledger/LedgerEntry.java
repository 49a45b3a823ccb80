package hearthcast.core.ledger;

import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and reads the ledger's log entries. An entry is a version byte, a kind byte and a big-endian body:
 *
 * <pre>
 * CLAIMS     runs of: box i64, term i64, count u8, then count times: number i32, bytes i32
 *            The top bit of the number marks a lease of a granted run, and that of the bytes a copy.
 *            The top bit of the box says that a {@link Depth}, u8, comes before the count, and that one's top
 *            bit that each claim is for its grant's earlier leases too.
 * CLOSE      atMs i64, groups i32, periods closed before it i32, ceilingBytes i64, operatorMs i64, then its name in UTF-8
 * ADOPT      their open period i32, how many periods they know i32, then encoded {@link Records}, as a forgotten close left them
 * SETTLE     a {@link Settlement}: carried u8, acceptsReplays u8, its end as two i64, receipts i64, a count i32 of forks, each two i64, a count
 *            i32 of names shown, then all names in UTF-8 with a space between them
 * ROLL_BACK  periods closed before it i32
 * TICK       ticks before it i32; see {@link Pendulum}
 * </pre>
 *
 * Claims are receipts whose mint and proof have been checked; neither is logged. A run without claims is a recall: it
 * changes nothing, and asks for the box's highest term. An entry's result is an outcome byte for each claim, then that
 * term for each recall, then each one's count of receipts.
 */
public final class LedgerEntry {
    /** That of all but ticks, so that a replica of 0.6.0 can share the log until the first. */
    public static final byte VERSION = 6;

    public static final byte TICK_VERSION = 7;

    /** That of 0.5.0. Its entries have no {@link Moment}, and keep their own rules; see {@link OpenStarts}. */
    static final byte PREVIOUS_VERSION = 5;

    static final int MAX_CLAIMS = 8_192;

    /** Added to the outcome of a total whose leases are wanted one by one too; see {@link UnreconciledRestore#takesSpares}. */
    static final byte PROVISIONAL = 0x40;

    static final byte CLAIMS = 1;
    static final byte CLOSE = 2;
    static final byte ADOPT = 5;
    static final byte SETTLE = 6;
    static final byte ROLL_BACK = 7;
    private static final byte TICK = 9;

    private static final int MARK = Integer.MIN_VALUE;
    private static final int TOTALS = 0x80;
    private static final int HEADER_BYTES = 2;
    private static final int RUN_BYTES = 2 * Long.BYTES + 2;
    private static final int CLAIM_BYTES = 2 * Integer.BYTES;
    private static final int MAX_RUN = 255;

    private final ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + MAX_CLAIMS * (RUN_BYTES + CLAIM_BYTES))
            .put(VERSION)
            .put(CLAIMS);
    private long runBox;
    private long runTerm;
    private int runDepth;
    private int runCountAt;
    private int runCount;

    LedgerEntry() {}

    /**
     * Closes the open payout period, if so many are closed already. The accounts hold only the last two, so whoever closes
     * another must have saved those that it pushes out.
     */
    public static byte[] closing(Periods.Closed period, long operatorMs, int after) {
        byte[] name = period.name().getBytes(StandardCharsets.UTF_8);
        return begin(CLOSE, 3 * Long.BYTES + 2 * Integer.BYTES + name.length)
                .putLong(period.atMs())
                .putInt(period.groups())
                .putInt(after)
                .putLong(period.ceilingBytes())
                .putLong(operatorMs)
                .put(name)
                .array();
    }

    /** The same, where the operator's calendar is not known. */
    public static byte[] closing(Periods.Closed period, int after) {
        return closing(period, 0, after);
    }

    /** Gives a restored group some of the accounts that a forgotten close saved. {@link #settling} follows the last. */
    public static byte[] adopting(Records closed, int theirOpenPeriod, int theirPeriods) {
        byte[] encoded = closed.encode();
        return begin(ADOPT, 2 * Integer.BYTES + encoded.length)
                .putInt(theirOpenPeriod)
                .putInt(theirPeriods)
                .put(encoded)
                .array();
    }

    public static byte[] settling(Settlement told) {
        List<Ancestry.Fork> forks = told.adopted().forks();
        byte[] names = String.join(
                        " ",
                        Stream.concat(told.shown().stream(), told.said().stream())
                                .toList())
                .getBytes(StandardCharsets.UTF_8);
        ByteBuffer pairs = ByteBuffer.allocate(2 * forks.size() * Long.BYTES);
        forks.forEach(fork -> pairs.putLong(fork.receipts()).putLong(fork.name()));
        return begin(SETTLE, 2 + 3 * Long.BYTES + 2 * Integer.BYTES + pairs.capacity() + names.length)
                .put((byte) told.carried().ordinal())
                .put((byte) (told.acceptsReplays() ? 1 : 0))
                .putLong(told.ended().ledgerMs())
                .putLong(told.ended().operatorMs())
                .putLong(told.adopted().receipts())
                .putInt(forks.size())
                .put(pairs.flip())
                .putInt(told.shown().size())
                .put(names)
                .array();
    }

    /**
     * Says that a group lost a close by other means than a restore. It goes on as if restored from its present state, if it has
     * still closed so many periods.
     */
    public static byte[] rollingBack(int after) {
        return begin(ROLL_BACK, Integer.BYTES).putInt(after).array();
    }

    /** Moves the group's clock on by one, if it still shows so many ticks. */
    public static byte[] ticking(int after) {
        return begin(TICK, Integer.BYTES).put(0, TICK_VERSION).putInt(after).array();
    }

    /** Whether this is an entry that a front of the group could have made. */
    public static boolean isClaims(byte[] entry, int group) {
        if (entry.length < HEADER_BYTES || entry[0] != VERSION || entry[1] != CLAIMS) {
            return false;
        }
        Decoded read = new Decoded();
        try {
            read.read(ByteBuffer.wrap(entry));
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            return false;
        }
        return IntStream.range(0, read.runs)
                .allMatch(run -> read.depths[run] <= Depth.MOST && HomeId.ledgerGroup(read.boxes[run]) == group);
    }

    private static ByteBuffer begin(byte kind, int bodyBytes) {
        return ByteBuffer.allocate(HEADER_BYTES + bodyBytes).put(VERSION).put(kind);
    }

    void claim(long box, long term, int depth, int number, int bytes, int form, boolean isCopy) {
        int marked = form == Receipt.TOTAL ? depth | TOTALS : depth;
        if (runCount == 0 || runCount == MAX_RUN || box != runBox || term != runTerm || marked != runDepth) {
            runBox = box;
            runTerm = term;
            runCount = 0;
            runDepth = marked;
            out.putLong(marked > 0 ? box | Long.MIN_VALUE : box).putLong(term);
            if (marked > 0) {
                out.put((byte) marked);
            }
            runCountAt = out.position();
            out.put((byte) 0);
        }
        out.put(runCountAt, (byte) ++runCount)
                .putInt(form != Receipt.SINGLE ? number | MARK : number)
                .putInt(isCopy ? bytes | MARK : bytes);
    }

    void recall(long box) {
        out.putLong(box).putLong(0).put((byte) 0);
        runCount = 0;
    }

    /** Returns the claims so far as an entry, and starts the next. */
    byte[] take() {
        byte[] entry = Arrays.copyOf(out.array(), out.position());
        out.position(HEADER_BYTES);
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
        private final boolean[] areTotals = new boolean[MAX_CLAIMS];
        final long[] recalled = new long[MAX_CLAIMS];
        int version;
        int recalls;
        int runs;
        int claims;

        /** Null for claims. */
        @Nullable
        Order order;

        int number(int claim) {
            return numbers[claim] & ~MARK;
        }

        int form(int claim) {
            return (numbers[claim] & MARK) == 0 ? Receipt.SINGLE : areTotals[claim] ? Receipt.TOTAL : Receipt.OF_RUN;
        }

        int bytes(int claim) {
            return bytes[claim] & ~MARK;
        }

        boolean isCopy(int claim) {
            return (bytes[claim] & MARK) != 0;
        }

        /** Differs between any two entries that claim different leases, but for chance. */
        long fingerprint() {
            long print = 0;
            for (int run = 0; run < runs; run++) {
                print = mix(mix(mix(print, boxes[run]), terms[run]), numbers[ends[run] - 1]);
            }
            return print;
        }

        void read(ByteBuffer entry) {
            ByteBuffer in = entry.slice();
            version = in.get();
            byte kind = in.get();
            if (kind == TICK ? version != TICK_VERSION : version != VERSION && version != PREVIOUS_VERSION) {
                throw new IllegalStateException("the ledger's log holds an entry of version " + version + ", kind "
                        + kind + "; upgrade this replica");
            }
            order = kind == CLAIMS ? null : readOrder(kind, in);
            claims = 0;
            recalls = 0;
            runs = 0;
            while (order == null && in.hasRemaining()) {
                long box = in.getLong();
                long term = in.getLong();
                int depth = box < 0 ? Byte.toUnsignedInt(in.get()) : 0;
                int end = claims + Byte.toUnsignedInt(in.get());
                if (end == claims) {
                    recalled[recalls++] = box;
                    continue;
                }
                boxes[runs] = box & Long.MAX_VALUE;
                depths[runs] = depth & ~TOTALS;
                terms[runs] = term;
                ends[runs++] = end;
                for (; claims < end; claims++) {
                    numbers[claims] = in.getInt();
                    bytes[claims] = in.getInt();
                    areTotals[claims] = (depth & TOTALS) != 0;
                }
            }
        }

        private Order readOrder(byte kind, ByteBuffer in) {
            return switch (kind) {
                case CLOSE -> readClose(in);
                case ADOPT -> {
                    int openPeriod = in.getInt();
                    int periods = in.getInt();
                    yield new Order.Adopt(Records.decode(in), openPeriod, periods);
                }
                case SETTLE -> new Order.Settle(readSettlement(in));
                case ROLL_BACK -> new Order.RollBack(in.getInt());
                case TICK -> new Order.Tick(in.getInt());
                default -> throw new IllegalArgumentException("an entry of kind " + kind + " is no order");
            };
        }

        private Order readClose(ByteBuffer in) {
            long atMs = in.getLong();
            int groups = in.getInt();
            int after = in.getInt();
            long ceilingBytes = in.getLong();
            long operatorMs = version == VERSION ? in.getLong() : 0;
            return new Order.Close(
                    new Periods.Closed(StandardCharsets.UTF_8.decode(in).toString(), atMs, groups, ceilingBytes),
                    operatorMs,
                    after);
        }

        private Settlement readSettlement(ByteBuffer in) {
            UnreconciledRestore.Carried carried = UnreconciledRestore.Carried.values()[in.get()];
            boolean acceptsReplays = in.get() != 0;
            Moment ended = version == VERSION ? new Moment(in.getLong(), in.getLong()) : Moment.UNKNOWN;
            long receipts = in.getLong();
            List<Ancestry.Fork> forks = new ArrayList<>();
            for (int left = in.getInt(); left > 0; left--) {
                forks.add(new Ancestry.Fork(in.getLong(), in.getLong()));
            }
            int shown = in.getInt();
            List<String> names = readNames(in);
            return new Settlement(
                    names.subList(0, shown),
                    new Ancestry(forks, receipts),
                    names.subList(shown, names.size()),
                    carried,
                    acceptsReplays,
                    ended);
        }

        static List<String> readNames(ByteBuffer in) {
            return in.hasRemaining()
                    ? List.of(StandardCharsets.UTF_8.decode(in).toString().split(" "))
                    : List.of();
        }

        private static long mix(long print, long more) {
            return Long.rotateLeft((print ^ more) * 0x9E3779B97F4A7C15L, Integer.SIZE);
        }
    }
}
