package hearthcast.backport.standin;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.agrona.DirectBuffer;

/**
 * Agrona's buffer over a {@link ByteBuffer}. Its own reads and writes unaligned numbers through {@code Unsafe}, which crashes
 * 32-bit ARM and which Android hides. A number is in the processor's order unless another is given.
 */
@Replaces(DirectBuffer.class)
public abstract class ReadBuffer {
    private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

    /** All of what was wrapped. Views share it, so its position and limit never move. */
    ByteBuffer bytes = EMPTY;

    private Object wrapped = EMPTY;
    private int offset;
    private int capacity;

    public void wrap(byte[] array) {
        wrap(array, 0, array.length);
    }

    @SuppressWarnings("ReferenceEquality") // A flyweight is put on the same memory again and again.
    public void wrap(byte[] array, int from, int length) {
        view(array, array == wrapped ? bytes : ByteBuffer.wrap(array), from, length);
    }

    public void wrap(ByteBuffer buffer) {
        wrap(buffer, 0, buffer.capacity());
    }

    @SuppressWarnings("ReferenceEquality")
    public void wrap(ByteBuffer buffer, int from, int length) {
        view(buffer, buffer == wrapped ? bytes : buffer.duplicate().clear(), from, length);
    }

    public void wrap(ReadBuffer other) {
        wrap(other, 0, other.capacity);
    }

    public void wrap(ReadBuffer other, int from, int length) {
        view(other.wrapped, other.bytes, other.at(from, length), length);
    }

    public int capacity() {
        return capacity;
    }

    public void boundsCheck(int index, int length) {
        at(index, length);
    }

    public byte getByte(int index) {
        return bytes.get(at(index, Byte.BYTES));
    }

    public short getShort(int index) {
        return bytes.getShort(at(index, Short.BYTES));
    }

    public short getShort(int index, ByteOrder order) {
        return inOrder(getShort(index), order);
    }

    public int getInt(int index) {
        return bytes.getInt(at(index, Integer.BYTES));
    }

    public int getInt(int index, ByteOrder order) {
        return inOrder(getInt(index), order);
    }

    public long getLong(int index) {
        return bytes.getLong(at(index, Long.BYTES));
    }

    public long getLong(int index, ByteOrder order) {
        return inOrder(getLong(index), order);
    }

    public float getFloat(int index, ByteOrder order) {
        return Float.intBitsToFloat(getInt(index, order));
    }

    public double getDouble(int index, ByteOrder order) {
        return Double.longBitsToDouble(getLong(index, order));
    }

    public void getBytes(int index, byte[] to) {
        getBytes(index, to, 0, to.length);
    }

    public void getBytes(int index, byte[] to, int toIndex, int length) {
        if (bytes.hasArray()) {
            System.arraycopy(bytes.array(), bytes.arrayOffset() + at(index, length), to, toIndex, length);
        } else {
            part(index, length).get(to, toIndex, length);
        }
    }

    public void getBytes(int index, WriteBuffer to, int toIndex, int length) {
        to.putBytes(toIndex, this, index, length);
    }

    /** Moves its position on. */
    public void getBytes(int index, ByteBuffer to, int length) {
        to.put(part(index, length));
    }

    /** The place in {@link #bytes}. */
    final int at(int index, int length) {
        return offset + Objects.checkFromIndexSize(index, length, capacity);
    }

    final ByteBuffer part(int index, int length) {
        int from = at(index, length);
        return bytes.duplicate().limit(from + length).position(from);
    }

    static short inOrder(short value, ByteOrder order) {
        return order.equals(ByteOrder.nativeOrder()) ? value : Short.reverseBytes(value);
    }

    static int inOrder(int value, ByteOrder order) {
        return order.equals(ByteOrder.nativeOrder()) ? value : Integer.reverseBytes(value);
    }

    static long inOrder(long value, ByteOrder order) {
        return order.equals(ByteOrder.nativeOrder()) ? value : Long.reverseBytes(value);
    }

    private void view(Object memory, ByteBuffer whole, int from, int length) {
        offset = Objects.checkFromIndexSize(from, length, whole.capacity());
        capacity = length;
        wrapped = memory;
        bytes = whole.order(ByteOrder.nativeOrder());
    }
}
