package hearthcast.backport.standin;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** The handles on arrays that Jackson keeps its buffers in, and writes digits with. */
@Replaces(VarHandle.class)
public final class ArrayHandle {
    private final ByteOrder order;

    private ArrayHandle(ByteOrder order) {
        this.order = order;
    }

    @StaticOf(MethodHandles.class)
    public static ArrayHandle arrayElementVarHandle(Class<?> unusedType) {
        return new ArrayHandle(ByteOrder.nativeOrder());
    }

    @StaticOf(MethodHandles.class)
    public static ArrayHandle byteArrayViewVarHandle(Class<?> unusedType, ByteOrder order) {
        return new ArrayHandle(order);
    }

    public synchronized @Nullable Object getVolatile(@Nullable Object[] array, int index) {
        return array[index];
    }

    public synchronized @Nullable Object getAndSet(@Nullable Object[] array, int index, @Nullable Object value) {
        Object before = array[index];
        array[index] = value;
        return before;
    }

    @SuppressWarnings("ReferenceEquality")
    public synchronized boolean compareAndSet(
            @Nullable Object[] array, int index, @Nullable Object expected, @Nullable Object value) {
        boolean isSame = array[index] == expected;
        if (isSame) {
            array[index] = value;
        }
        return isSame;
    }

    public long get(byte[] array, int index) {
        return view(array).getLong(index);
    }

    public void set(byte[] array, int index, short value) {
        view(array).putShort(index, value);
    }

    public void set(byte[] array, int index, int value) {
        view(array).putInt(index, value);
    }

    public void set(byte[] array, int index, long value) {
        view(array).putLong(index, value);
    }

    private ByteBuffer view(byte[] array) {
        return ByteBuffer.wrap(array).order(order);
    }
}
