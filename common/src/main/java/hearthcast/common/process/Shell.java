package hearthcast.common.process;

import java.util.regex.Pattern;

/** For commands that are printed to be pasted. */
public final class Shell {
    private static final Pattern PLAIN = Pattern.compile("[\\w./:@+,-]+");

    private Shell() {}

    /** As one word of a POSIX shell. */
    public static String word(Object value) {
        String text = value.toString();
        return PLAIN.matcher(text).matches() ? text : "'" + text.replace("'", "'\\''") + "'";
    }
}
