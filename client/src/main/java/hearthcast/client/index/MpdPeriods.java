package hearthcast.client.index;

import java.time.Instant;
import java.time.ZoneOffset;
import java.util.GregorianCalendar;
import javax.xml.datatype.DatatypeFactory;
import org.w3c.dom.Element;

/** When an MPD's periods start (ISO/IEC 23009-1, 5.3.2.1). What is malformed throws {@link IllegalArgumentException}. */
public final class MpdPeriods {
    private static final DatatypeFactory TYPES = DatatypeFactory.newDefaultInstance();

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
        return text.isEmpty()
                ? absent
                : Math.max(
                        0,
                        TYPES.newDuration(text)
                                .getTimeInMillis(GregorianCalendar.from(Instant.EPOCH.atZone(ZoneOffset.UTC))));
    }
}
