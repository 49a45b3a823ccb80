package hearthcast.client.index;

import hearthcast.protocol.Scatter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * What turns some bytes into others that are much the same. Each step has three 32-bit numbers: how many new bytes follow
 * them, how far to move in the old bytes, and how many of those to copy after the new ones.
 */
final class ByteEdit {
    /** A stretch that both have is found if it covers a whole block of the old bytes. This is about a playlist's line. */
    private static final int BLOCK = 32;

    private static final int STEP_BYTES = 3 * Integer.BYTES;

    private ByteEdit() {}

    /** Takes time in proportion to the two lengths. */
    static byte[] between(byte[] old, byte[] next) {
        int[] blocks = blocksByHash(old);
        ByteBuffer words = ByteBuffer.wrap(next);
        ByteArrayOutputStream edit = new ByteArrayOutputStream();
        int done = 0;
        int oldDone = 0;
        for (int at = 0; at + BLOCK <= next.length; at = Math.max(done, at + 1)) {
            int from = blocks[hash(words, at) % blocks.length];
            int ahead = Arrays.mismatch(old, from, old.length, next, at, next.length);
            ahead = ahead < 0 ? next.length - at : ahead;
            if (ahead >= BLOCK) {
                int back = 0;
                while (back < Math.min(from, at - done) && old[from - back - 1] == next[at - back - 1]) {
                    back++;
                }
                edit.writeBytes(step(at - back - done, from - back - oldDone, back + ahead));
                edit.write(next, done, at - back - done);
                done = at + ahead;
                oldDone = from + ahead;
            }
        }
        edit.writeBytes(step(next.length - done, 0, 0));
        edit.write(next, done, next.length - done);
        return edit.toByteArray();
    }

    /** Fails if the edit does not fit these bytes, or leads to more than {@code mostBytes}. */
    static byte[] apply(byte[] old, byte[] edit, long mostBytes) throws IOException {
        ByteArrayOutputStream next = new ByteArrayOutputStream(old.length + edit.length);
        ByteBuffer steps = ByteBuffer.wrap(edit);
        long from = 0;
        while (steps.remaining() >= STEP_BYTES) {
            int added = steps.getInt();
            from += steps.getInt();
            int copied = steps.getInt();
            if (added < 0 || added > steps.remaining() || from < 0 || copied < 0 || from + copied > old.length) {
                throw new IOException("the edit is for other bytes");
            } else if ((long) next.size() + added + copied > mostBytes) {
                throw new IOException("the edit leads to more than " + mostBytes + " bytes");
            }
            next.write(edit, steps.position(), added);
            steps.position(steps.position() + added);
            next.write(old, (int) from, copied);
            from += copied;
        }
        return next.toByteArray();
    }

    private static byte[] step(int added, int move, int copied) {
        return ByteBuffer.allocate(STEP_BYTES)
                .putInt(added)
                .putInt(move)
                .putInt(copied)
                .array();
    }

    /** Of blocks with one hash it keeps the first, which has the most to follow it. */
    private static int[] blocksByHash(byte[] bytes) {
        int count = bytes.length / BLOCK;
        int[] blocks = new int[2 * count + 1];
        ByteBuffer words = ByteBuffer.wrap(bytes);
        for (int at = (count - 1) * BLOCK; at >= 0; at -= BLOCK) {
            blocks[hash(words, at) % blocks.length] = at;
        }
        return blocks;
    }

    private static int hash(ByteBuffer words, int at) {
        long hash = 0;
        for (int word = at; word < at + BLOCK; word += Long.BYTES) {
            hash = Scatter.mix(hash + words.getLong(word));
        }
        return (int) hash & Integer.MAX_VALUE;
    }
}
