package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.Title;
import java.time.Duration;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Answers one request for a low-latency media playlist, once that has what the player asks for. */
final class LowLatencyHls {
    private static final int MOST_TARGET_DURATIONS = 3;

    private static final double STILL_PARTS = 2.5;

    private static final Duration CATCH_UP = Duration.ofSeconds(2);

    private final Title title;
    private final OpenTitle opened;
    private final IndexVigil vigil;
    private final EditionParts parts;
    private final Request request;
    private final Directives directives;
    private final boolean isAuto;
    private final String path;
    private boolean mayHint = true;
    private boolean stoodStill;

    LowLatencyHls(Title title, OpenTitle opened, Request request, boolean isAuto) {
        this.title = title;
        this.opened = opened;
        this.request = request;
        this.isAuto = isAuto;
        parts = opened.playback().parts();
        vigil = opened.vigil();
        directives = Directives.of(request.head().uri());
        path = (isAuto ? request.target().published() : request.target()).path();
    }

    /** Waits until the playlist has what is asked for, or should have had. Returns what is wrong with the request, if anything. */
    @Nullable
    String await() throws Unavailable, InterruptedException {
        Contents contents = vigil.anyIndex(request.patience());
        PartedPlaylist playlist = contents.parted(title, path);
        if (playlist == null) {
            return null;
        }
        if (directives.isMalformed()) {
            return "_HLS_msn and _HLS_part are whole numbers, and the second needs the first";
        }
        stoodStill = !directives.blocks() && standsStill(playlist);
        if (!directives.blocks()) {
            catchUp(playlist);
        } else if (isFarAhead(contents)) {
            catchUp(opened.certainIndex(request.patience()).parted(title, path));
            if (isFarAhead(vigil.anyIndex(request.patience()))) {
                opened.requireAllNames();
                return "that is too far beyond the playlist's end";
            }
        }
        Duration most = playlist.targetDuration().multipliedBy(MOST_TARGET_DURATIONS);
        contents = vigil.hold(request.patience(), most, next -> isMet(directives, next), this::awaitsIndex);
        if (awaitsIndex(contents) && isMet(directives, contents)) {
            // Players expect a segment together with its last part, and its index is usually only a moment behind.
            Duration halfAPart = Duration.ofNanos(500L * playlist.targetUs());
            vigil.hold(request.patience(), halfAPart, next -> !awaitsIndex(next), _ -> true);
        }
        return null;
    }

    /**
     * Adds the parts to the playlist of this index. One that still lacks what was asked for is sent too, and not the specification's
     * 503, since players wait out an outage on an old playlist and give up on errors.
     */
    Document write(Document shown, Contents contents) {
        PartedPlaylist playlist = contents.parted(title, path);
        if (playlist == null || (playlist.next(isAuto) == null && !directives.blocks())) {
            return shown;
        }
        boolean isStill = vigil.isSuperseded() || (stoodStill && standsStill(playlist));
        Progress open = isStill ? Progress.NONE : open(playlist);
        return overlapping(playlist, contents).write(shown, isAuto, open, mayHint, reports(contents, playlist, open));
    }

    /**
     * After an outage a playlist leaps ahead. Shaka Player reads it again only from its first part, and would wait for good for the
     * end of the segment that it last saw growing. So the parts of the one before that are listed once more.
     */
    private PartedPlaylist overlapping(PartedPlaylist playlist, Contents contents) {
        PartName next = playlist.next(isAuto);
        long sequence = next == null || !directives.blocks()
                ? -1
                : next.segment() - (playlist.nextNumber() - directives.number()) - 2;
        Parted older = sequence < 0 ? null : parts.listed(playlist.track(), (int) sequence);
        return older == null ? playlist : playlist.with(older, new Rungs(title, contents.index()), path);
    }

    /**
     * The encoder may have died, and its next run then takes the open segment's number, after a discontinuity. hls.js stops for good
     * if its last playlist had parts under that number. It gives up a blocking reload after three parts at the soonest, and asks plainly.
     */
    private boolean standsStill(PartedPlaylist playlist) {
        PartName next = playlist.next(isAuto);
        GrowingSegment open = next == null ? null : parts.followed(next);
        return open != null && open.sinceLastPart().toNanos() / 1e3 > STILL_PARTS * playlist.targetUs();
    }

    private boolean isMet(Directives wanted, Contents contents) {
        PartedPlaylist playlist = contents.parted(title, path);
        return playlist == null
                || (playlist.isEnding()
                        ? !wanted.blocks() || wanted.number() < playlist.nextNumber() - 1
                        : wanted.areMetBy(playlist, open(playlist).parts().size()));
    }

    private boolean isFarAhead(Contents contents) {
        PartedPlaylist playlist = contents.parted(title, path);
        return playlist != null
                && directives.areFarAheadOf(playlist, open(playlist).parts().size());
    }

    private boolean awaitsIndex(Contents contents) {
        PartedPlaylist playlist = contents.parted(title, path);
        return playlist != null && playlist.isFull(open(playlist));
    }

    private Progress open(PartedPlaylist playlist) {
        PartName next = playlist.next(isAuto);
        return next == null ? Progress.NONE : parts.progress(next);
    }

    /**
     * Waits for the parts that exist already. hls.js and Shaka Player choose where to start by their first playlist, and stay
     * behind by whatever time they then lose. So one that is tuning in also waits for the segment that it will start in, of sound and pictures alike, and
     * then for a fresh part.
     */
    private void catchUp(@Nullable PartedPlaylist playlist) throws Unavailable, InterruptedException {
        PartName next = playlist == null ? null : playlist.next(isAuto);
        if (next == null) {
            return;
        }
        boolean isTuningIn = parts.isIdle(next.track());
        if (isTuningIn) {
            // Shaka Player counts a hinted part as published, and would start with one part less in hand.
            mayHint = request.player() != Player.SCRIPT;
            parts.onPlayed(next.track(), next.segment());
        }
        GrowingSegment last = isTuningIn ? parts.follow(next.inSegment(next.segment() - 1)) : null;
        GrowingSegment open = parts.follow(next);
        if (open == null) {
            return;
        }
        int waiting = last == null ? 0 : 1;
        parts.onCatchingUp(waiting);
        try {
            int edge = parts.edge(next.track(), isTuningIn, request.patience());
            open.onPublished(edge);
            vigil.hold(
                    request.patience(),
                    CATCH_UP,
                    _ -> open.hasPassed(edge)
                            && (last == null || last.progress().stage() != Stage.GROWING),
                    this::awaitsIndex);
        } finally {
            parts.onCatchingUp(-waiting);
        }
        if (last != null) {
            Contents before = vigil.hold(request.patience(), CATCH_UP, _ -> parts.hasCaughtUp(), this::awaitsIndex);
            PartedPlaylist now = before.parted(title, path);
            if (now != null) {
                Directives fresh =
                        new Directives(now.nextNumber(), open(now).parts().size());
                vigil.hold(
                        request.patience(),
                        Duration.ofNanos(1_000L * now.targetUs()),
                        later -> isMet(fresh, later),
                        this::awaitsIndex);
            }
        }
    }

    /** Renditions are published together, so one that nobody plays here is taken to be as far on as this one. */
    private String reports(Contents contents, PartedPlaylist own, Progress open) {
        StringBuilder lines = new StringBuilder();
        Rungs rungs = new Rungs(title, contents.index());
        for (String other : new TreeSet<>(contents.index().playlists().keySet())) {
            PartedPlaylist playlist = contents.parted(title, other);
            if (playlist == null) {
                continue;
            }
            int count = playlist.next(false) == null ? 0 : open.parts().size();
            String last = count > 0
                    ? playlist.nextNumber() + ",LAST-PART=" + (count - 1)
                    : (playlist.nextNumber() - 1) + ",LAST-PART="
                            + Math.max(0, playlist.lastParts().size() - 1);
            String uri = relative(other);
            if (playlist != own || isAuto) {
                lines.append(report(uri, last));
            }
            if (!(playlist == own && isAuto) && request.isOfferedAuto() && rungs.isOffered(other, request.player())) {
                lines.append(report(AutoPlaylists.automatic(uri), last));
            }
        }
        return lines.toString();
    }

    /** Its URI has to be the one that the top playlist gave, so it has this request's query and not the edition. */
    private String report(String uri, String last) {
        String query = request.target().unmarked().query();
        return "#EXT-X-RENDITION-REPORT:URI=\"" + (query.isEmpty() ? uri : Uris.withQuery(uri, query)) + "\",LAST-MSN="
                + last + "\n";
    }

    private String relative(String other) {
        String folder = path.substring(0, path.lastIndexOf('/') + 1);
        return other.startsWith(folder)
                ? Uris.encodePath(other.substring(folder.length()))
                : folder.replaceAll("[^/]+", "..") + Uris.encodePath(other);
    }
}
