package hearthcast.box.gateway;

import hearthcast.box.gateway.Numbering.Shown;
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
 */
final class Standstill {
    private static final Pattern DEPTH = Pattern.compile("(?<= timeShiftBufferDepth=\")PT[0-9.]+S");
    private static final String DEEP = "PT86400S";

    private String text = "";
    private long movedNs;
    private boolean isStill;
    private boolean mayListHole;

    /** What players get of {@link #text}, once they have asked. */
    private @Nullable Document sent;

    Shown apply(Shown shown, long nowNs) {
        String now = shown.document().text();
        if (!now.equals(text)) {
            // A publisher that has taken over may write the same segments anew.
            isStill = isStill && endMs(now) == endMs(text);
            movedNs = isStill ? movedNs : nowNs;
            text = now;
            sent = null;
        }
        Matcher depth = DEPTH.matcher(text);
        if (!depth.find()) {
            return shown;
        }
        // Half a window is three segments at least, and leaves players time to hear of it.
        if (!isStill && nowNs - movedNs >= Duration.parse(depth.group()).toNanos() / 2) {
            isStill = true;
            sent = null;
        }
        if (sent == null) {
            sent = isStill || mayListHole ? withEnds(shown.document(), depth) : shown.document();
        }
        return new Shown(sent, shown.edition());
    }

    private Document withEnds(Document published, Matcher depth) {
        LiveMpd mpd = new LiveMpd(isStill ? depth.replaceFirst(DEEP) : text);
        mayListHole = !mpd.hasEnded() && mpd.markEarlyEnds(isStill);
        return mayListHole ? Document.of(mpd.text(mpd.startMs(), 0, mpd.publishedMs())) : published;
    }

    private static long endMs(String text) {
        return new LiveMpd(text).periods().getLast().endMs();
    }
}
