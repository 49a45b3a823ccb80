package hearthcast.box.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes from {@code from} up to, not including, {@code to}. */
record ByteRange(long from, long to) {
    private static final Pattern SINGLE = Pattern.compile("(?i)bytes=([0-9]{0,18})-([0-9]{0,18})");

    /**
     * What a Range header asks of a file (RFC 9110, section 14). The result is empty if it cannot be satisfied, and null
     * if the header is to be ignored: absent, malformed, for several ranges, or for an empty file, of which ffmpeg asks for one too.
     */
    static @Nullable ByteRange parse(@Nullable String header, long size) {
        Matcher range = SINGLE.matcher(header == null ? "" : header.strip());
        if (size == 0
                || !range.matches()
                || (range.group(1).isEmpty() && range.group(2).isEmpty())) {
            return null;
        }
        if (range.group(1).isEmpty()) {
            return new ByteRange(Math.max(0, size - Long.parseLong(range.group(2))), size);
        }
        long first = Long.parseLong(range.group(1));
        long last = range.group(2).isEmpty() ? Long.MAX_VALUE - 1 : Long.parseLong(range.group(2));
        return last < first ? null : new ByteRange(Math.min(first, size), Math.min(last + 1, size));
    }

    long length() {
        return to - from;
    }
}
