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

    /** Whether it has been seen to gain a segment, and whether it has ended since. A stored slate does neither. */
    private boolean hasGrown;

    private boolean hasFinished;

    /** Call with whatever the top playlist's URL gives. */
    synchronized void onRead(Playlist read, long nowMs) {
        hasFinished = hasGrown
                && read.isEnded()
                && read.number("EXT-X-MEDIA-SEQUENCE") + read.segments().size() >= until;
        if (read.isMultivariant() || read.isEnded()) {
            sinceMs = Long.MAX_VALUE;
            hasGrown = hasFinished;
        } else if (read.has("EXTINF")) {
            long listed = read.number("EXT-X-MEDIA-SEQUENCE") + read.segments().size();
            hasGrown |= sinceMs <= nowMs && listed > until;
            sinceMs = Math.min(sinceMs, nowMs);
            grewMs = listed == until ? grewMs : nowMs;
            until = listed;
        }
    }

    /**
     * Whether it runs or has run to its end, and the variants do not. It is no slate if it ran beside them, or they have ended.
     *
     * @param variantsMs when they last had a segment
     */
    synchronized boolean hasTakenOver(long variantsMs, boolean haveVariantsEnded, long silenceMs, long nowMs) {
        boolean isNoSlate = (hasGrown && haveVariantsEnded)
                || sinceMs < variantsMs - silenceMs
                || sinceMs <= nowMs - LONGEST_SLATE_MS;
        return nowMs - variantsMs > silenceMs && (hasFinished || (nowMs - grewMs < silenceMs && isNoSlate));
    }
}
