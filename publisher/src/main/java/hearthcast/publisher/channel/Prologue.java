package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.upload.EditionFence;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * An edition of which origins that were away may have more than a programme got of it. Every index of the programme says so until a {@link
 * Reunion} has settled it, and origins keep the name's earlier editions meanwhile.
 *
 * @param beginning null until the programme has an index
 */
record Prologue(int edition, Kind kind, @Nullable Beginning beginning) {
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
        this(edition, kind, null);
    }

    /** For a publisher that leaps from this index. Null if nothing worth having can be hidden. */
    static @Nullable Prologue ifBehind(TitleIndex index, int edition, EditionFence fence) {
        return LiveStream.hasLongPast(index, 2 * LiveChannel.RETURN_MS) && !isInReach(edition, fence)
                ? new Prologue(edition, Kind.READ_IN_PART)
                : null;
    }

    /**
     * Which to await, if a publisher leaps from an index that has one already. The later one leads on to the earlier, which its edition's
     * indexes name. Only a whole past is worth too much to wait behind it.
     */
    static @Nullable Prologue first(@Nullable Prologue earlier, @Nullable Prologue later) {
        return later != null && (earlier == null || earlier.kind == Kind.READ_IN_PART) ? later : earlier;
    }

    /** Most often a keeper that is away has nothing more, so a publisher does not stay for that after the end. */
    boolean isWorthStayingFor(EditionFence fence) {
        return kind != Kind.READ_IN_PART || isInReach(edition, fence);
    }

    private static boolean isInReach(int edition, EditionFence fence) {
        try {
            return fence.areKeepersInReach(edition);
        } catch (IOException _) {
            return false;
        }
    }

    static @Nullable Prologue of(@Nullable TitleIndex index) {
        String note = index == null ? null : index.notes().get(TitleIndex.PROLOGUE_NOTE);
        if (note == null) {
            return null;
        }
        String[] fields = note.split(" ", 6);
        return new Prologue(
                Integer.parseInt(fields[0]),
                Kind.valueOf(fields[1]),
                new Beginning(
                        Integer.parseInt(fields[2]), Long.parseLong(fields[3]), Long.parseLong(fields[4]), fields[5]));
    }

    Prologue from(@Nullable Beginning first) {
        return new Prologue(edition, kind, first);
    }

    @Nullable
    String toNote() {
        return beginning == null
                ? null
                : edition + " " + kind + " " + beginning.edition + " " + beginning.beforeMs + " " + beginning.writtenMs
                        + " " + beginning.clocks;
    }
}
