package hearthcast.box.gateway;

import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One programme's live MPD as players get it. Its timeline is the publisher's. It differs only in an outage and at the end,
 * which dash.js and Shaka Player do not outlast by themselves. Thread-safe.
 */
final class ShownMpd {
    /** Allowed for an update's way to a player, and for a timer that is late. */
    private static final long RELOAD_TAKES_MS = 2000;

    /** dash.js seeks to a dynamic MPD's end if it stalls near it, and may never finish that seek. */
    private static final long BEYOND_END_MS = 10_000;

    /** dash.js looks for a static MPD's first segment in steps of half a second, and a timeline may count from 1970. */
    private static final Duration LONGEST_LEAD = Duration.ofDays(1);

    private Standstill standstill = new Standstill();

    /** What players last got of the running channel, until they are told of its end. */
    private @Nullable Document running;

    private @Nullable Document closing;
    private long closingUntilNs;
    private @Nullable Document recording;

    synchronized Document whileRunning(Document published, Duration age, long nowNs) {
        recording = null;
        running = standstill.apply(published, age, nowNs);
        return running;
    }

    /**
     * Those who were watching first get a dynamic MPD with a length, and the static one two updates later. Shaka Player, if it
     * has had no length before, adds the time at which it tuned in to the static one's, and waits for the rest for good.
     *
     * @param asItRan the publisher's word on that, for a gateway that has started since
     */
    synchronized Document endForWatchers(Document published, @Nullable String asItRan, long nowNs) {
        String before = running != null ? running.text() : closing == null ? asItRan : null;
        if (before != null) {
            LiveMpd mpd = new LiveMpd(published.text());
            mpd.runOnAs(new LiveMpd(before), BEYOND_END_MS);
            closing = Document.of(mpd.text());
            closingUntilNs = nowNs
                    + Duration.ofMillis(2 * mpd.updateMs() + RELOAD_TAKES_MS).toNanos();
            running = null;
            standstill = new Standstill();
        }
        return closing != null && nowNs - closingUntilNs < 0 ? closing : published;
    }

    /** For those who tune in after the end. */
    synchronized Document recording(Document published) {
        if (recording == null) {
            recording = Objects.requireNonNullElse(
                    new LiveMpd(published.text()).fromFirstSegment(LONGEST_LEAD.toMillis()), published);
        }
        return recording;
    }
}
