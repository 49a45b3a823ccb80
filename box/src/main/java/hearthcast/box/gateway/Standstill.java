package hearthcast.box.gateway;

import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sees players of a live MPD through an outage, which dash.js does not outlast by itself.
 *
 * <p>When the window starts within a period but after every segment that it knows, it sets its clock back to the last one,
 * and never forward again. When the window starts in a hole, it seeks there and stays. So while the channel stands still its
 * window is deep, and from then on the period before the hole has an end.
 *
 * <p>A publisher that returns first sends what it had taken before the outage, which lies before the window too. So players
 * keep the MPD that they have until the channel has caught up, or has run for a while without doing so. Shaka Player
 * may freeze if that MPD gains segments.
 *
 * <p>One that tunes in meanwhile is made to start on the last segments, and so waits where the others do.
 */
final class Standstill {
    private static final Pattern DEPTH = Pattern.compile("(?<= timeShiftBufferDepth=\")PT[0-9.]+S");
    private static final String DEEP = "PT86400S";
    private static final long LONGEST_CATCH_UP_MS = 30_000;

    /** A watcher's reloads may be refused or held up for a while, or slowed to one a minute in a hidden tab. */
    private static final long LONGEST_AWAY_MS = 90_000;

    private String text = "";
    private long movedMs;
    private boolean isStill;
    private boolean mayListHole;

    /** Whether it has moved since it stood still, but not far enough to be shown. */
    private boolean isLate;

    /** When the timeline started, to judge by the last segment before the standstill. */
    private long zeroMs;

    /** When it last moved after standing for half a window. */
    private long resumedMs;

    /** What players get, once they have asked. */
    private @Nullable Document sent;

    private long askedMs;

    /** @param age for how long at least it has been published */
    Document apply(Document published, Duration age, long nowNs) {
        String now = published.text();
        Matcher depth = DEPTH.matcher(now);
        if (!depth.find()) {
            return published;
        }
        long nowMs = Duration.ofNanos(nowNs).toMillis();
        // Half a window is three segments at least, and leaves players time to hear of it.
        long halfMs = Duration.parse(depth.group()).toMillis() / 2;
        if (!now.equals(text)) {
            // Nobody has the old one, if nobody has been reloading it.
            isStill &= nowMs - askedMs < LONGEST_AWAY_MS;
            isLate &= isStill;
            boolean wasUnwatched = !isStill && (text.isEmpty() || nowMs - askedMs >= halfMs);
            onChange(now, wasUnwatched ? nowMs - age.toMillis() : nowMs, halfMs);
        }
        askedMs = nowMs;
        if (!isStill && nowMs - movedMs >= halfMs) {
            isStill = true;
            zeroMs = movedMs - endMs(text);
            sent = null;
        }
        if (sent == null) {
            sent = isStill || mayListHole ? withEnds(published, depth) : published;
        }
        return sent;
    }

    private void onChange(String now, long nowMs, long halfMs) {
        if (!isStill) {
            movedMs = nowMs;
        } else if (endMs(now) != endMs(text)) { // A publisher that has taken over may write the same segments anew.
            resumedMs = nowMs - movedMs >= halfMs ? nowMs : resumedMs;
            movedMs = nowMs;
            isLate = nowMs - zeroMs - endMs(now) >= halfMs && nowMs - resumedMs < Math.min(halfMs, LONGEST_CATCH_UP_MS);
            isStill = isLate;
        }
        text = now;
        sent = isLate ? sent : null;
    }

    private Document withEnds(Document published, Matcher depth) {
        LiveMpd mpd = new LiveMpd(isStill ? depth.replaceFirst(DEEP) : text);
        mayListHole = !mpd.hasEnded() && mpd.markEarlyEnds(isStill);
        return mayListHole ? Document.of(mpd.text()) : published;
    }

    private static long endMs(String text) {
        return new LiveMpd(text).periods().getLast().endMs();
    }
}
