package hearthcast.publisher.hls;

import hearthcast.publisher.read.Playlist;

/**
 * A media playlist that a source gives in place of its top playlist. It is a slate, which is waited out, or comes from an encoder
 * that now has one rendition. Thread-safe.
 */
final class StandIn {
    /** A slate that runs for longer is all that there is to show. */
    private static final long LONGEST_SLATE_MS = 60_000;

    private long sinceMs = Long.MAX_VALUE;
    private long until;
    private long grewMs;

    /** Call with whatever the top playlist's URL gives. */
    synchronized void onRead(Playlist read, long nowMs) {
        if (read.isMultivariant() || read.isEnded()) {
            sinceMs = Long.MAX_VALUE;
        } else if (read.has("EXTINF")) {
            long listed = read.number("EXT-X-MEDIA-SEQUENCE") + read.segments().size();
            sinceMs = Math.min(sinceMs, nowMs);
            grewMs = listed == until ? grewMs : nowMs;
            until = listed;
        }
    }

    /**
     * Whether it runs, and the variants do not. It is no slate if it ran beside them.
     *
     * @param variantsMs when they last had a segment
     */
    synchronized boolean hasTakenOver(long variantsMs, long silenceMs, long nowMs) {
        return nowMs - grewMs < silenceMs
                && nowMs - variantsMs > silenceMs
                && (sinceMs < variantsMs - silenceMs || sinceMs <= nowMs - LONGEST_SLATE_MS);
    }
}
