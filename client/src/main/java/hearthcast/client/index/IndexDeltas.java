package hearthcast.client.index;

import hearthcast.common.io.Sha256;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes and applies the deltas of a live index. Delta n leads to index n from any of the last few, so one fetch is enough
 * however many a home has missed between two reloads.
 *
 * <p>A delta is a format byte, the SHA-256 of index n's {@linkplain TitleIndex#toFields fields}, and then, deflated, a count
 * and that many {@link ByteEdit}s, oldest first, each after its length.
 */
public final class IndexDeltas {
    /** An index this large gets deltas. A smaller one costs under 20 kbps with segments of 2 s, and spares a second pool. */
    public static final int WORTH_FROM_BYTES = 4_096;

    private static final int FORMAT = 1;
    private static final int HEAD_BYTES = 1 + 32;

    /** A player reloads once a segment. This allows for a few reloads that fail. */
    private static final int SEGMENTS_COVERED = 4;

    /** Even with a new index for each rendition's segment, this many reach back over one reload. */
    private static final int MOST_EDITS = 255;

    private record Edit(byte[] bytes, long atMs) {}

    private final Deque<Edit> edits = new ArrayDeque<>();
    private byte @Nullable [] last;

    /** The delta that leads to these fields, which are those of the index after the last one that was given. */
    public byte[] next(byte[] fields, int segmentMs, long nowMs) {
        if (last != null) {
            edits.add(new Edit(ByteEdit.between(last, fields), nowMs));
        }
        last = fields;
        while (edits.size() > MOST_EDITS
                || (edits.size() > SEGMENTS_COVERED
                        && nowMs - edits.getFirst().atMs > (long) SEGMENTS_COVERED * segmentMs)) {
            edits.removeFirst();
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(FORMAT);
        bytes.writeBytes(Sha256.of(fields));
        try (var out = new DataOutputStream(new DeflaterOutputStream(bytes))) {
            out.writeByte(edits.size());
            for (Edit edit : edits) {
                out.writeInt(edit.bytes.length);
                out.write(edit.bytes);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /**
     * The fields of the index that the delta leads to. Fails unless they are exactly the publisher's, and the caller then
     * fetches the whole index.
     *
     * @param steps how many indexes before that one {@code fields} are
     */
    public static byte[] apply(byte[] delta, byte[] fields, int steps, long mostBytes) throws IOException {
        if (delta.length < HEAD_BYTES || delta[0] != FORMAT) {
            throw new IOException("the delta's format is unknown to this version");
        }
        byte[] reached = fields;
        try (var in = new DataInputStream(
                new InflaterInputStream(new ByteArrayInputStream(delta, HEAD_BYTES, delta.length)))) {
            int count = in.readUnsignedByte();
            if (steps > count) {
                throw new IOException("the delta does not reach back so far");
            }
            for (int left = count; left > 0; left--) {
                byte[] edit = in.readNBytes((int) Math.clamp(in.readInt(), 0L, mostBytes));
                reached = left > steps ? reached : ByteEdit.apply(reached, edit, mostBytes);
            }
        }
        if (!Arrays.equals(Sha256.of(reached), Arrays.copyOfRange(delta, 1, HEAD_BYTES))) {
            throw new IOException("the delta is for another index");
        }
        return reached;
    }
}
