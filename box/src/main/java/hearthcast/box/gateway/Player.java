package hearthcast.box.gateway;

import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.util.List;

/** The kinds of player that a shortage affects differently. */
enum Player {
    /** hls.js, Shaka Player and the like. */
    SCRIPT,
    /** A browser's own player. */
    MEDIA_ELEMENT,
    /** ffmpeg, mpv, VLC and GStreamer. */
    DESKTOP,
    OTHER;

    /** What the user agents of {@link #DESKTOP} players contain. */
    private static final List<String> DESKTOP_AGENTS = List.of("Lavf/", "mpv", "VLC/", "GStreamer");

    static Player of(HttpHeaders headers) {
        String agent = headers.get("User-Agent", "");
        if (agent.startsWith("Mozilla/")) {
            // Browsers name the destination only to loopback and HTTPS. Elsewhere, an open range tells them apart.
            boolean isElement = List.of("video", "audio").contains(headers.get("Sec-Fetch-Dest", ""))
                    || headers.get("Range", "").endsWith("-");
            return isElement ? MEDIA_ELEMENT : SCRIPT;
        }
        return DESKTOP_AGENTS.stream().anyMatch(agent::contains) ? DESKTOP : OTHER;
    }

    boolean isBrowser() {
        return this == SCRIPT || this == MEDIA_ELEMENT;
    }

    /**
     * Whether it is not known to fail on a stream whose rung changes unannounced. ffmpeg, mpv and VLC ignore an MP4's second
     * initialisation, and Chromium's own player loses pictures. See journal/late-choice.md.
     */
    boolean takesMixedRungs(boolean isMp4) {
        return this != MEDIA_ELEMENT && !(this == DESKTOP && isMp4);
    }

    /** Whether a 503 makes it ask again, on that rung or another, and does no lasting harm. */
    boolean takesRefusal() {
        return this == OTHER;
    }

    /** How long it is better for it to wait than to be refused. */
    Duration patience() {
        return switch (this) {
            // They wait 10 s for a first byte, and hold an error against its rung.
            case SCRIPT -> Duration.ofMillis(9_500);
            // At a 503 they stop for good, or skip the segment. ffmpeg follows 8 redirects.
            case MEDIA_ELEMENT, DESKTOP -> Patience.LONGEST_SILENCE.multipliedBy(7);
            case OTHER -> Patience.LONGEST_SILENCE;
        };
    }
}
