package hearthcast.publisher.dash;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.live.LiveRounds;
import hearthcast.publisher.live.LiveTitle;
import hearthcast.publisher.read.Mpd;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import org.w3c.dom.Element;

/**
 * How far the clock that a live MPD names is ahead of the publisher's (ISO/IEC 23009-1, 5.8.5.7). A reading may be of any
 * age, as in an MPD that was written once, but is never early. So it counts only if it has moved since the last, and the
 * latest-looking of the last few holds. For one thread at a time.
 */
final class SourceClock {
    private static final int READINGS = 4;
    private static final int MAX_ANSWER_BYTES = 256;
    private static final long FIRST_ASKS_EVERY_MS = 1000;
    private static final long ASKS_EVERY_MS = 10_000;

    /** A smaller difference may be only a reading's age. */
    private static final long LEAST_ERROR_MS = 3000;

    private final LiveTitle title;
    private final LiveRounds<SourceClock, String> rounds = new LiveRounds<>();
    private final Deque<Long> leadsMs = new ArrayDeque<>();
    private long statedMs = Mpd.UNKNOWN;
    private long askMs = Long.MIN_VALUE;
    private long aheadMs;

    SourceClock(LiveTitle title) {
        this.title = title;
    }

    long aheadMs() {
        return aheadMs;
    }

    /** Tells whether {@link #aheadMs} has changed. */
    boolean read(Mpd mpd, int segmentMs, long nowMs) {
        long beforeMs = statedMs;
        for (Element timing : mpd.clocks()) {
            String scheme = timing.getAttribute("schemeIdUri");
            String value = timing.getAttribute("value").strip();
            if (scheme.contains(":utc:direct:")) {
                take(value);
                break;
            }
            URI url = Urls.resolve(mpd.locator().url(), value.split("\\s", 2)[0]);
            if (scheme.matches(".*:utc:http-(iso|xsdate):.*") && title.source.allows(url)) {
                ask(Reference.whole(Kind.ASSET, "", url, ""), nowMs);
                break;
            }
        }
        if (statedMs == beforeMs || beforeMs == Mpd.UNKNOWN) {
            return false;
        }
        leadsMs.add(statedMs - title.calendar.millis());
        if (leadsMs.size() > READINGS) {
            leadsMs.removeFirst();
        }
        long leadMs = Collections.max(leadsMs);
        if (Math.abs(leadMs - aheadMs) <= Math.max(LEAST_ERROR_MS, 2L * segmentMs)) {
            return false;
        }
        aheadMs = leadMs;
        title.notices.accept(
                "The clock that %s names is %+d s from this host's, and its segments are asked for by that."
                        .formatted(mpd.path(), Math.round((double) leadMs / 1000)));
        return true;
    }

    private void ask(Reference clock, long nowMs) {
        if (nowMs >= askMs && !rounds.isRunning(this)) {
            askMs = nowMs + (askMs == Long.MIN_VALUE ? FIRST_ASKS_EVERY_MS : ASKS_EVERY_MS);
            rounds.start(this, () -> answerOf(clock));
        }
        rounds.await(false, nowMs).forEach(this::take);
    }

    private String answerOf(Reference clock) {
        try {
            return new String(title.source.read(clock, MAX_ANSWER_BYTES).bytes(), UTF_8).strip();
        } catch (BadInput | UncheckedIOException _) {
            return ""; // The last reading holds.
        }
    }

    private void take(String date) {
        try {
            statedMs = date.contains("T") ? Mpd.dateMs(date) : statedMs;
        } catch (IllegalArgumentException _) {
            // Players, too, go by their own clocks then.
        }
    }
}
