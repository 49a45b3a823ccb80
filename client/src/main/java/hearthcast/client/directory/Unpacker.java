package hearthcast.client.directory;

import java.util.Arrays;

/** Reads what {@link Packer} wrote, from bytes that need not be trusted. */
final class Unpacker {
    private final byte[] bytes;
    private int at;

    Unpacker(byte[] bytes) {
        this.bytes = bytes;
    }

    boolean hasMore() {
        return at < bytes.length;
    }

    long number() throws Rejected {
        long number = 0;
        for (int shift = 0; shift < Long.SIZE && at < bytes.length; shift += Packer.DIGIT_BITS) {
            byte digit = bytes[at++];
            number |= (long) (digit & (Packer.MORE - 1)) << shift;
            if ((digit & Packer.MORE) == 0) {
                return number;
            }
        }
        throw new Rejected("a number in it has no end");
    }

    int integer() throws Rejected {
        return (int) number();
    }

    boolean flag() throws Rejected {
        return number() != 0;
    }

    /** The number of things that follow, each of at least a byte. */
    int count() throws Rejected {
        return available(number());
    }

    String text() throws Rejected {
        char[] text = new char[count()];
        for (int i = 0; i < text.length; i++) {
            text[i] = (char) number();
        }
        return new String(text);
    }

    byte[] raw(int length) throws Rejected {
        at += available(length);
        return Arrays.copyOfRange(bytes, at - length, at);
    }

    byte[] sized() throws Rejected {
        return raw(count());
    }

    private int available(long length) throws Rejected {
        if (length < 0 || length > bytes.length - at) {
            throw new Rejected("it is cut short");
        }
        return (int) length;
    }
}
