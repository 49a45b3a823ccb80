package hearthcast.lab.check;

import hearthcast.protocol.Scatter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** A 64-bit stand-in for a run of bytes. It is never 0, which is left to mean "none". */
final class Digest {
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    /** Makes hexadecimal letters lower case and leaves digits alone. */
    private static final long LOWER_CASE = 0x2020202020202020L;

    private Digest() {}

    static long of(byte[] bytes, int from, int until) {
        return of(bytes, from, until, 0);
    }

    static long ofHex(byte[] bytes, int from, int until) {
        return of(bytes, from, until, LOWER_CASE);
    }

    private static long of(byte[] bytes, int from, int until, long setBits) {
        long digest = Scatter.mix(until - from);
        int at = from;
        for (; at + Long.BYTES <= until; at += Long.BYTES) {
            digest = Scatter.mix(digest ^ ((long) LONGS.get(bytes, at) | setBits));
        }
        long tail = 0;
        for (; at < until; at++) {
            tail = tail << 8 | (bytes[at] & 0xff);
        }
        return Scatter.mix(digest ^ (tail | setBits)) | 1;
    }
}
