package hearthcast.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a replica tells one that is starting.
 *
 * @param last its last log entry, written out or not, or {@link #NOTHING}
 * @param snapshotIndex the last entry in its snapshot, or -1 if it has none
 * @param lineage its snapshot's, if it has one
 * @param lost it knows that it lost data, and has not caught up since
 * @param share what it drew for the lineage when it was restored, or 0; see {@link Provenance.Founding}
 */
record Standing(long term, TermIndex last, long snapshotIndex, int lineage, boolean lost, int share) {
    static final TermIndex NOTHING = TermIndex.INITIAL_VALUE;

    private static final int BYTES = 4 * Long.BYTES + 2 * Integer.BYTES + 1;

    /** An empty disk's, and that of a restored one whose lineage is not agreed yet. */
    static Standing ofNothing(int share) {
        return new Standing(0, NOTHING, -1, 0, true, share);
    }

    boolean hasSnapshot() {
        return snapshotIndex >= 0;
    }

    /** Whether it holds more than founded the group. A first snapshot alone may be the blank one that {@code init} made. */
    boolean hasEntries() {
        return last.getIndex() > SnapshotFile.GENESIS.getIndex();
    }

    /** Whether it is just as {@code init} made it: not restored, and with neither an entry nor a vote. */
    boolean isUnused() {
        return hasSnapshot() && share == 0 && !hasEntries() && term <= SnapshotFile.GENESIS.getTerm();
    }

    /** Whether it shows that the group has had a leader, as far as a damaged disk still can. */
    boolean showsUse() {
        return hasEntries() || (lost && term > SnapshotFile.GENESIS.getTerm());
    }

    Standing asLost() {
        return new Standing(term, last, snapshotIndex, lineage, true, share);
    }

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(term)
                .putLong(last.getTerm())
                .putLong(last.getIndex())
                .putLong(snapshotIndex)
                .putInt(lineage)
                .put((byte) (lost ? 1 : 0))
                .putInt(share)
                .array();
    }

    static Standing fromBytes(byte[] bytes) throws IOException {
        if (bytes.length != BYTES) {
            throw new IOException("malformed standing");
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Standing(
                in.getLong(),
                TermIndex.valueOf(in.getLong(), in.getLong()),
                in.getLong(),
                in.getInt(),
                in.get() != 0,
                in.getInt());
    }
}
