package hearthcast.box.gateway;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Tells a live segment that may be about to be listed from one that has left the window, or a mistake. */
final class NextNames {
    private static final Pattern NUMBER = Pattern.compile("[0-9]{1,30}");

    private NextNames() {}

    /**
     * Whether a listed file is of the same type, and this one's numbers, if it is numbered like any, do not come before
     * those of all its fellows. Its fellows are the names that start most like it, which are its own rendition's.
     */
    static boolean mayFollow(String name, Set<String> listed) {
        String type = name.substring(Math.max(0, name.lastIndexOf('.')));
        String shape = shape(name);
        BigInteger[] numbers = numbers(name);
        boolean hasType = false;
        int shared = -1;
        boolean isFirst = false;
        for (String other : listed) {
            if (!other.endsWith(type)) {
                continue;
            }
            hasType = true;
            if (shape(other).equals(shape)) {
                BigInteger[] others = numbers(other);
                int differsAt = Arrays.mismatch(numbers, others);
                if (differsAt >= shared) {
                    isFirst = (isFirst || differsAt > shared) && Arrays.compare(numbers, others) < 0;
                    shared = differsAt;
                }
            }
        }
        return hasType && numbers.length > 0 && !isFirst;
    }

    private static String shape(String name) {
        return NUMBER.matcher(name).replaceAll("0");
    }

    private static BigInteger[] numbers(String name) {
        return NUMBER.matcher(name)
                .results()
                .map(MatchResult::group)
                .map(BigInteger::new)
                .toArray(BigInteger[]::new);
    }
}
