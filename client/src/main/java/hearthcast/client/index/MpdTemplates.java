package hearthcast.client.index;

import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** An MPD's templates for URLs (ISO/IEC 23009-1, 5.3.9.4.4). */
public final class MpdTemplates {
    /** Group 1 is its name, or null for a dollar sign. Group 2 is its width. */
    public static final Pattern IDENTIFIER =
            Pattern.compile("\\$(?:(RepresentationID|Number|Bandwidth|Time)(?:%0?([0-9]{1,2})?[diu])?)?\\$");

    private MpdTemplates() {}

    public static String fill(String template, String id, LongSupplier bandwidth, long number, long time) {
        return IDENTIFIER
                .matcher(template)
                .replaceAll(found -> Matcher.quoteReplacement(
                        switch (found.group(1)) {
                            case null -> "$";
                            case "RepresentationID" -> id;
                            case "Bandwidth" -> padded(bandwidth.getAsLong(), found.group(2));
                            case "Number" -> padded(number, found.group(2));
                            default -> padded(time, found.group(2));
                        }));
    }

    private static String padded(long value, @Nullable String width) {
        String digits = Long.toString(value);
        return "0".repeat(width == null ? 0 : Math.max(0, Integer.parseInt(width) - digits.length())) + digits;
    }
}
