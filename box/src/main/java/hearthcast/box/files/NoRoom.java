package hearthcast.box.files;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.util.List;

/** Tells a lack of room from a disk's other failures. Java gives only the C library's words, in the system's language. */
public final class NoRoom {
    private static final int ENOSPC = 28;
    private static final int EDQUOT = System.getProperty("os.name").equals("Linux") ? 122 : 69;
    private static final List<String> WORDS = List.of(wordsFor(ENOSPC), wordsFor(EDQUOT));

    private NoRoom() {}

    public static boolean caused(IOException failure) {
        return WORDS.stream().anyMatch(String.valueOf(failure.getMessage())::endsWith);
    }

    @SuppressWarnings("restricted")
    private static String wordsFor(int errno) {
        Linker linker = Linker.nativeLinker();
        MethodHandle strerror = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("strerror"), FunctionDescriptor.of(ADDRESS, JAVA_INT));
        try {
            MemorySegment text = ((MemorySegment) strerror.invokeExact(errno)).reinterpret(Integer.MAX_VALUE);
            int length = 0;
            while (text.get(JAVA_BYTE, length) != 0) {
                length++;
            }
            return Charset.forName(System.getProperty("native.encoding"))
                    .decode(text.asSlice(0, length).asByteBuffer())
                    .toString();
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
