package hearthcast.backport.standin;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** See {@link ReadBuffer}. */
@Replaces({MutableDirectBuffer.class, UnsafeBuffer.class})
public final class WriteBuffer extends ReadBuffer {
    public WriteBuffer() {}

    /** Only the empty buffer has an address here. */
    public WriteBuffer(long address, int length) {
        if (address != 0 || length != 0) {
            throw new UnsupportedOperationException("memory by its address");
        }
    }

    public WriteBuffer(byte[] array) {
        wrap(array);
    }

    public WriteBuffer(byte[] array, int from, int length) {
        wrap(array, from, length);
    }

    public WriteBuffer(ByteBuffer buffer) {
        wrap(buffer);
    }

    public WriteBuffer(ByteBuffer buffer, int from, int length) {
        wrap(buffer, from, length);
    }

    public WriteBuffer(ReadBuffer other, int from, int length) {
        wrap(other, from, length);
    }

    public void putByte(int index, byte value) {
        bytes.put(at(index, Byte.BYTES), value);
    }

    public void putShort(int index, short value) {
        bytes.putShort(at(index, Short.BYTES), value);
    }

    public void putShort(int index, short value, ByteOrder order) {
        putShort(index, inOrder(value, order));
    }

    public void putInt(int index, int value) {
        bytes.putInt(at(index, Integer.BYTES), value);
    }

    public void putInt(int index, int value, ByteOrder order) {
        putInt(index, inOrder(value, order));
    }

    public void putLong(int index, long value) {
        bytes.putLong(at(index, Long.BYTES), value);
    }

    public void putLong(int index, long value, ByteOrder order) {
        putLong(index, inOrder(value, order));
    }

    public void putFloat(int index, float value, ByteOrder order) {
        putInt(index, Float.floatToRawIntBits(value), order);
    }

    public void putDouble(int index, double value, ByteOrder order) {
        putLong(index, Double.doubleToRawLongBits(value), order);
    }

    public void putBytes(int index, byte[] from) {
        putBytes(index, from, 0, from.length);
    }

    public void putBytes(int index, byte[] from, int fromIndex, int length) {
        part(index, length).put(from, fromIndex, length);
    }

    public void putBytes(int index, ReadBuffer from, int fromIndex, int length) {
        part(index, length).put(from.part(fromIndex, length));
    }

    public void setMemory(int index, int length, byte value) {
        for (int from = at(index, length), i = 0; i < length; i++) {
            bytes.put(from + i, value);
        }
    }
}
