package hearthcast.publisher.channel;

import hearthcast.client.index.TitleIndex;
import hearthcast.publisher.upload.EditionStore;
import java.io.IOException;
import java.time.InstantSource;
import org.jspecify.annotations.Nullable;

/**
 * The edition that a programme would have carried on, had its index been in reach. Every index of the programme says so until a {@link
 * Reunion} has settled it, and origins keep the name's earlier editions meanwhile.
 *
 * @param isByStandby whether it is wanted however long it had stood still
 * @param beginning null until the programme has an index
 */
record Prologue(int edition, boolean isByStandby, @Nullable Beginning beginning) {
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

    Prologue(int edition, boolean isByStandby) {
        this(edition, isByStandby, null);
    }

    static @Nullable Prologue of(@Nullable TitleIndex index) {
        String note = index == null ? null : index.notes().get(TitleIndex.PROLOGUE_NOTE);
        if (note == null) {
            return null;
        }
        String[] fields = note.split(" ", 6);
        return new Prologue(
                Integer.parseInt(fields[0]),
                Boolean.parseBoolean(fields[1]),
                new Beginning(
                        Integer.parseInt(fields[2]), Long.parseLong(fields[3]), Long.parseLong(fields[4]), fields[5]));
    }

    Prologue from(@Nullable Beginning first) {
        return new Prologue(edition, isByStandby, first);
    }

    @Nullable
    String toNote() {
        return beginning == null
                ? null
                : edition + " " + isByStandby + " " + beginning.edition + " " + beginning.beforeMs + " "
                        + beginning.writtenMs + " " + beginning.clocks;
    }
}
