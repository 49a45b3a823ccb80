package hearthcast.client.index;

import java.math.BigInteger;
import java.util.List;
import org.w3c.dom.Element;

/** Keeps the events of an MPD's period, such as ad cues, with their pictures when the period is cut. */
public final class MpdEvents {
    private static final String OFFSET = "presentationTimeOffset";
    private static final String TIME = "presentationTime";

    private MpdEvents() {}

    /** The period starts {@code ms} later in its media, or earlier if that is negative. Events that are over by then go. */
    public static void startLater(Element period, long ms) {
        for (Element stream : ms == 0 ? List.<Element>of() : Dom.children(period, "EventStream")) {
            BigInteger start = ticks(stream, ms);
            // No time may be negative, so then the events move instead.
            BigInteger moved = start.negate().max(BigInteger.ZERO);
            stream.setAttribute(OFFSET, start.add(moved).toString());
            for (Element event : Dom.children(stream, "Event")) {
                BigInteger time = number(event, TIME, 0);
                if (ms > 0 && time.add(number(event, "duration", 0)).compareTo(start) < 0) {
                    stream.removeChild(event);
                } else if (moved.signum() > 0) {
                    event.setAttribute(TIME, time.add(moved).toString());
                }
            }
        }
    }

    /** The period lasts only {@code ms}. Later events go, since some players would fire them at its end. */
    public static void endAt(Element period, long ms) {
        for (Element stream : Dom.children(period, "EventStream")) {
            Dom.children(stream, "Event").stream()
                    .filter(event -> number(event, TIME, 0).compareTo(ticks(stream, ms)) >= 0)
                    .forEach(stream::removeChild);
        }
    }

    private static BigInteger ticks(Element stream, long msInPeriod) {
        return number(stream, "timescale", 1)
                .multiply(BigInteger.valueOf(msInPeriod))
                .divide(BigInteger.valueOf(1000))
                .add(number(stream, OFFSET, 0));
    }

    private static BigInteger number(Element element, String name, long absent) {
        String text = element.getAttribute(name).strip();
        return text.matches("[0-9]{1,20}") ? new BigInteger(text) : BigInteger.valueOf(absent);
    }
}
