package hearthcast.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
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

    private static final int BYTES_WITHOUT_SHARE = 4 * Long.BYTES + Integer.BYTES + 1;
    private static final int BYTES = BYTES_WITHOUT_SHARE + Integer.BYTES;

    /** An empty disk's, and that of a restored one whose lineage is not agreed yet. */
    static Standing ofNothing(int share) {
        return new Standing(0, NOTHING, -1, 0, true, share);
    }

    boolean hasSnapshot() {
        return snapshotIndex >= 0;
    }

    /** Releases that know no share neither send one nor take one. */
    byte[] toBytes(boolean withShare) {
        byte[] bytes = ByteBuffer.allocate(BYTES)
                .putLong(term)
                .putLong(last.getTerm())
                .putLong(last.getIndex())
                .putLong(snapshotIndex)
                .putInt(lineage)
                .put((byte) (lost ? 1 : 0))
                .putInt(share)
                .array();
        return withShare ? bytes : Arrays.copyOf(bytes, BYTES_WITHOUT_SHARE);
    }

    static Standing fromBytes(byte[] bytes) throws IOException {
        if (bytes.length != BYTES && bytes.length != BYTES_WITHOUT_SHARE) {
            throw new IOException("malformed standing");
        }
        ByteBuffer in = ByteBuffer.wrap(Arrays.copyOf(bytes, BYTES));
        return new Standing(
                in.getLong(),
                TermIndex.valueOf(in.getLong(), in.getLong()),
                in.getLong(),
                in.getInt(),
                in.get() != 0,
                in.getInt());
    }
}
