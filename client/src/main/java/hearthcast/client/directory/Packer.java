package hearthcast.client.directory;

import java.util.Arrays;

/** Writes what {@link Unpacker} reads. Every home fetches these bytes, and JSON would be three times as many. */
final class Packer {
    /** Numbers go seven bits to a byte, lowest first. This bit says that another byte follows. */
    static final int MORE = 0x80;

    static final int DIGIT_BITS = 7;

    private byte[] out;
    private int size;

    Packer() {
        this(256);
    }

    /** It grows if it needs more. */
    Packer(int room) {
        out = new byte[room];
    }

    Packer number(long number) {
        makeRoom(Math.ceilDiv(Long.SIZE, DIGIT_BITS));
        long rest = number;
        for (; rest >>> DIGIT_BITS != 0; rest >>>= DIGIT_BITS) {
            out[size++] = (byte) (rest | MORE);
        }
        out[size++] = (byte) rest;
        return this;
    }

    Packer flag(boolean flag) {
        return number(flag ? 1 : 0);
    }

    Packer text(String text) {
        number(text.length());
        text.chars().forEach(this::number);
        return this;
    }

    Packer raw(byte[] bytes) {
        makeRoom(bytes.length);
        System.arraycopy(bytes, 0, out, size, bytes.length);
        size += bytes.length;
        return this;
    }

    Packer sized(byte[] bytes) {
        return number(bytes.length).raw(bytes);
    }

    int size() {
        return size;
    }

    byte[] toBytes() {
        return Arrays.copyOf(out, size);
    }

    /** As {@code sized(last).toBytes()}, which would copy them twice. */
    byte[] endWith(byte[] last) {
        number(last.length);
        byte[] all = Arrays.copyOf(out, size + last.length);
        System.arraycopy(last, 0, all, size, last.length);
        return all;
    }

    private void makeRoom(int bytes) {
        if (size + bytes > out.length) {
            out = Arrays.copyOf(out, 2 * (size + bytes));
        }
    }
}
