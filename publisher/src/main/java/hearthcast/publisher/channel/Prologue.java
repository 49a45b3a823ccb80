package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.upload.EditionFence;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.time.InstantSource;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An edition of which origins that were away may have more than a programme got of it. Every index of the programme says so until a {@link
 * Reunion} has settled it, and origins keep the name's earlier editions meanwhile.
 *
 * @param beginning null until the programme has an index
 * @param then the moments before a later leap, which are joined after this whole past
 */
record Prologue(
        int edition,
        Kind kind,
        @Nullable Beginning beginning,
        @Nullable Prologue then) {
    private static final String THEN_NOTE = "then prologue";

    /** The names are stored. */
    enum Kind {
        /** A plain start could read nothing of it. It is wanted unless it had ended or been abandoned. */
        UNREAD,
        /** The same for a standby, which wants it however long it had stood still. */
        STOOD_BY_FOR,
        /** The programme has an index of it, which need not be the last. */
        READ_IN_PART
    }

    /**
     * When the programme's first segment began: so long before its first index was written.
     *
     * @param clocks those of that edition's keepers then, as {@link IndexAge} notes them
     */
    record Beginning(int edition, long beforeMs, long writtenMs, String clocks) {
        long agoMs(EditionStore store, InstantSource calendar) throws IOException {
            return beforeMs + IndexAge.ms(clocks, writtenMs, store.clocks(edition), calendar);
        }
    }

    Prologue(int edition, Kind kind) {
        this(edition, kind, null, null);
    }

    /**
     * For a publisher that leaps from this index. Null if nothing worth having can be hidden.
     *
     * @param dropsPast whether its encoder's listing takes the place of that index's, which may have more
     */
    static @Nullable Prologue ofLeap(TitleIndex index, int edition, boolean dropsPast, EditionFence fence) {
        if (dropsPast) {
            return new Prologue(edition, Kind.STOOD_BY_FOR);
        }
        return LiveStream.hasLongPast(index, 2 * LiveChannel.RETURN_MS) && !isInReach(edition, fence)
                ? new Prologue(edition, Kind.READ_IN_PART)
                : null;
    }

    /**
     * Which to await, if a publisher leaps from an index that has one already. The later one leads on to the earlier, which its edition's
     * indexes name. A whole past is worth too much to wait behind it, and goes first.
     */
    static @Nullable Prologue first(@Nullable Prologue earlier, @Nullable Prologue later) {
        if (later == null || earlier == null) {
            return later == null ? earlier : later;
        }
        return earlier.isWholePast() && !later.isWholePast()
                ? new Prologue(earlier.edition, earlier.kind, earlier.beginning, later)
                : later;
    }

    boolean isWholePast() {
        return kind != Kind.READ_IN_PART;
    }

    /** Most often a keeper that is away has nothing more, so a publisher does not stay for that after the end. */
    boolean isWorthStayingFor(EditionFence fence) {
        return isWholePast() || isInReach(edition, fence);
    }

    private static boolean isInReach(int edition, EditionFence fence) {
        try {
            return fence.areKeepersInReach(edition);
        } catch (IOException _) {
            return false;
        }
    }

    static @Nullable Prologue of(@Nullable TitleIndex index) {
        return index == null
                ? null
                : read(
                        index.notes().get(TitleIndex.PROLOGUE_NOTE),
                        read(index.notes().get(THEN_NOTE), null));
    }

    private static @Nullable Prologue read(@Nullable String note, @Nullable Prologue then) {
        if (note == null) {
            return null;
        }
        String[] fields = note.split(" ", 6);
        return new Prologue(
                Integer.parseInt(fields[0]),
                Kind.valueOf(fields[1]),
                new Beginning(
                        Integer.parseInt(fields[2]), Long.parseLong(fields[3]), Long.parseLong(fields[4]), fields[5]),
                then);
    }

    Prologue from(Beginning first) {
        return new Prologue(edition, kind, first, then);
    }

    boolean lacksBeginning() {
        return beginning == null || (then != null && then.lacksBeginning());
    }

    /** With this beginning wherever it has none. */
    Prologue begun(Beginning first) {
        return new Prologue(
                edition, kind, beginning == null ? first : beginning, then == null ? null : then.begun(first));
    }

    /** Makes an index's notes say that it awaits this one, or none. */
    static void note(@Nullable Prologue awaited, Map<String, String> notes) {
        notes.compute(TitleIndex.PROLOGUE_NOTE, (_, _) -> toNote(awaited));
        notes.compute(THEN_NOTE, (_, _) -> toNote(awaited == null ? null : awaited.then));
    }

    private static @Nullable String toNote(@Nullable Prologue one) {
        Beginning beginning = one == null ? null : one.beginning;
        return one == null || beginning == null
                ? null
                : one.edition + " " + one.kind + " " + beginning.edition + " " + beginning.beforeMs + " "
                        + beginning.writtenMs + " " + beginning.clocks;
    }
}
