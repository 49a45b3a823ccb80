package hearthcast.box.files;

import hearthcast.transport.net.NativeCalls;
import java.io.IOException;
import java.util.List;

/** Tells a lack of room from a disk's other failures. Java gives only the C library's words, in the system's language. */
public final class NoRoom {
    private static final int ENOSPC = 28;
    private static final int EDQUOT = System.getProperty("os.name").equals("Linux") ? 122 : 69;

    /** Where it cannot be asked: Android's and musl's are always English, and the launcher keeps glibc's so. */
    private static final List<String> ENGLISH =
            List.of("No space left on device", "Disk quota exceeded", "Quota exceeded");

    private static final List<String> WORDS = NativeCalls.find()
            .map(calls -> List.of(calls.wordsFor(ENOSPC), calls.wordsFor(EDQUOT)))
            .orElse(ENGLISH);

    private NoRoom() {}

    public static boolean caused(IOException failure) {
        // Android puts them in brackets, after the error's name.
        String message = String.valueOf(failure.getMessage());
        return WORDS.stream().anyMatch(words -> message.endsWith(words) || message.endsWith("(" + words + ")"));
    }
}
