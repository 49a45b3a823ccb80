package hearthcast.client.index;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/** When an MPD's periods start (ISO/IEC 23009-1, 5.3.2.1). What is malformed throws {@link IllegalArgumentException}. */
public final class MpdPeriods {
    /** Android has no {@code DatatypeFactory} to read it with. */
    private static final Pattern DURATION = Pattern.compile(
            "(-?)P(?=.)(?:(\\d+)Y)?(?:(\\d+)M)?(?:(\\d+)D)?(?:T(?=.)(?:(\\d+)H)?(?:(\\d+)M)?(?:(\\d+\\.?\\d*|\\.\\d+)S)?)?");

    private MpdPeriods() {}

    /** For a live MPD, where a period whose start nothing gives yet is only announced. */
    public static void dropEarly(Element root) {
        boolean isStartImplied = true;
        for (Element period : Dom.children(root, "Period")) {
            if (isStartImplied || period.hasAttribute("start")) {
                isStartImplied = period.hasAttribute("duration");
            } else {
                root.removeChild(period);
            }
        }
    }

    /** As it says, or where the one before it ends. */
    public static long startMs(Element period) {
        long atMs = 0;
        for (Element one : Dom.children((Element) period.getParentNode(), "Period")) {
            atMs = millis(one, "start", atMs);
            if (one.isSameNode(period)) {
                break;
            }
            atMs += millis(one, "duration", 0);
        }
        return atMs;
    }

    /** An xs:duration, which may have years and months. */
    public static long millis(Element element, String attribute, long absent) {
        String text = element.getAttribute(attribute).strip();
        if (text.isEmpty()) {
            return absent;
        }
        Matcher parts = DURATION.matcher(text);
        if (!parts.matches()) {
            throw new IllegalArgumentException(text);
        }
        try {
            long days = LocalDate.of(1970, 1, 1)
                    .plusYears(part(parts, 2).intValueExact())
                    .plusMonths(part(parts, 3).intValueExact())
                    .plusDays(part(parts, 4).intValueExact())
                    .toEpochDay();
            long ms = Duration.ofDays(days)
                    .plusHours(part(parts, 5).longValueExact())
                    .plusMinutes(part(parts, 6).longValueExact())
                    .plusMillis(part(parts, 7)
                            .movePointRight(3)
                            .setScale(0, RoundingMode.DOWN)
                            .longValueExact())
                    .toMillis();
            return parts.group(1).isEmpty() ? ms : 0;
        } catch (ArithmeticException | DateTimeException e) {
            throw new IllegalArgumentException(text, e);
        }
    }

    private static BigDecimal part(Matcher parts, int group) {
        return new BigDecimal(Objects.requireNonNullElse(parts.group(group), "0"));
    }
}
