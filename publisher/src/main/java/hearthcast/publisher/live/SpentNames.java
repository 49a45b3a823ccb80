package hearthcast.publisher.live;

import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The versions of names that a programme has used and forgotten, so that no URI comes to mean other bytes. A channel runs for
 * years and every index repeats this, so it keeps no names. Those that differ only in their last number form a series, of which it keeps
 * the span and the highest version. It errs only towards a needless version, and an encoder that counts up gets none.
 */
final class SpentNames {
    /** One for each track. Names that form more, as random ones do, are all taken for spent. */
    private static final int MOST_SERIES = 256;

    /** As many as a long holds. */
    private static final Pattern DIGITS = Pattern.compile("[0-9]{1,18}(?![0-9])");

    /** @param series a hash of all but the number */
    private record Name(int series, long number) {
        static Name of(String path) {
            int dot = path.lastIndexOf('.');
            return DIGITS.matcher(dot > path.lastIndexOf('/') ? path.substring(0, dot) : path)
                    .results()
                    .reduce((_, later) -> later)
                    .map(digits -> new Name(
                            (path.substring(0, digits.start()) + "0" + path.substring(digits.end())).hashCode(),
                            Long.parseLong(digits.group())))
                    .orElse(new Name(path.hashCode(), 0));
        }
    }

    private record Span(long lowest, long highest, int freeVersion) {
        Span with(Span other) {
            return new Span(
                    Math.min(lowest, other.lowest),
                    Math.max(highest, other.highest),
                    Math.max(freeVersion, other.freeVersion));
        }
    }

    private final Map<Integer, Span> spans = new TreeMap<>();

    /** Above 0 once it has given up telling names apart. */
    private int freeForAll;

    void add(String path, int version) {
        Name name = Name.of(path);
        spans.merge(name.series, new Span(name.number, name.number, version + 1), Span::with);
        if (freeForAll > 0 || spans.size() > MOST_SERIES) {
            freeForAll = spans.values().stream().mapToInt(Span::freeVersion).reduce(freeForAll, Math::max);
            spans.clear();
        }
    }

    /** No version of this name from that one on has been spent. */
    int freeVersion(String path) {
        Name name = Name.of(path);
        Span span = spans.get(name.series);
        return span != null && name.number >= span.lowest && name.number <= span.highest
                ? span.freeVersion
                : freeForAll;
    }

    String toNote() {
        return freeForAll
                + spans.entrySet().stream()
                        .map(one -> " " + one.getKey() + " " + one.getValue().lowest + " " + one.getValue().highest
                                + " " + one.getValue().freeVersion)
                        .collect(Collectors.joining());
    }

    /** Takes on what another publisher's {@link #toNote} gave. */
    void adopt(String note) {
        long[] fields =
                Arrays.stream(note.split(" ")).mapToLong(Long::parseLong).toArray();
        freeForAll = (int) fields[0];
        for (int at = 1; at < fields.length; at += 4) {
            spans.put((int) fields[at], new Span(fields[at + 1], fields[at + 2], (int) fields[at + 3]));
        }
    }
}
