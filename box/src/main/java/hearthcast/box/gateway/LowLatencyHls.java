package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.CutOffException;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.Title;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Answers one request for a low-latency media playlist, once that has what the player asks for. */
final class LowLatencyHls {
    private static final int MOST_TARGET_DURATIONS = 3;

    /** A reload that does not block says nothing of what its player has seen. */
    private static final int RECENT_SEGMENTS = 2;

    private static final double STILL_PARTS = 2.5;

    private static final Duration STILL_HOLD = Duration.ofSeconds(2);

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
        if (stoodStill) {
            // hls.js would otherwise look only once a second, and miss a standby's takeover by most of that.
            Contents still = contents;
            PartedPlaylist stopped = playlist;
            contents = vigil.hold(
                    request.patience(), STILL_HOLD, next -> !next.equals(still) || !standsStill(stopped), _ -> true);
            playlist = Objects.requireNonNullElse(contents.parted(title, path), playlist);
        }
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
        int cuts = vigil.cutOffs();
        contents = vigil.hold(
                request.patience(),
                most,
                next -> isMet(directives, next) || vigil.cutOffs() != cuts,
                this::awaitsIndex);
        if (vigil.cutOffs() != cuts && !isMet(directives, contents)) {
            throw new CutOffException();
        }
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
        if (playlist == null || (!playlist.hasParts() && !directives.blocks())) {
            return shown;
        }
        boolean isStill = vigil.isSuperseded() || (stoodStill && standsStill(playlist));
        Progress open = isStill ? Progress.NONE : open(playlist);
        PartName next = playlist.next(isAuto);
        GrowingSegment growing = next == null || open.parts().isEmpty() ? null : parts.followed(next);
        if (growing != null) {
            growing.onShown(path, playlist.nextNumber());
        }
        return playlist.write(
                shown,
                playlist.lacksLastFor(request),
                isAuto,
                seenGrowing(playlist, contents),
                open,
                mayHint,
                reports(contents, playlist, open));
    }

    /**
     * By how many segments follow theirs, the parts of those that this player may last have seen growing. Shaka Player waits for good
     * for such a segment's end, unless a playlist lists it whole with its parts, and hls.js fetches it again. The index may not
     * state them: after an outage they are too old, and after a takeover or a slow upload they were never confirmed.
     */
    private Map<Integer, Parted> seenGrowing(PartedPlaylist playlist, Contents contents) {
        Map<Integer, Parted> seen = new HashMap<>();
        PartName next = playlist.next(isAuto);
        // Shaka Player reads a playlist again from its first part, so parts of any segment before that one will do.
        int leap = Math.clamp(playlist.nextNumber() - directives.number() + 1, 0, Integer.MAX_VALUE);
        Parted older =
                next == null || !directives.blocks() ? null : parts.listed(next.track(), next.segment() - 1 - leap);
        if (older != null && playlist.lists(leap, older.sequence(), new Rungs(title, contents.index()), path)) {
            seen.put(leap, older);
        }
        parts.followed(playlist.track(), isAuto).forEach((first, segment) -> {
            long number = segment.shownAs(path);
            long back = playlist.nextNumber() - 1 - number;
            boolean isAtIssue =
                    back < RECENT_SEGMENTS || number == directives.number() || number == directives.number() - 1;
            if (number >= 0 && back >= 0 && isAtIssue) {
                Parted parted = playlist.finished(
                        (int) back,
                        first,
                        segment.progress(),
                        parts.listed(first.track(), first.segment()),
                        new Rungs(title, contents.index()),
                        path);
                if (parted != null) {
                    seen.put((int) back, parted);
                }
            }
        });
        return seen;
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
                        ? wanted.areMetBeforeTheEndOf(playlist)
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

    /** Renditions are published together, so one that nobody plays here is taken to be as far on in time as this one. */
    private String reports(Contents contents, PartedPlaylist own, Progress open) {
        StringBuilder lines = new StringBuilder();
        Rungs rungs = new Rungs(title, contents.index());
        for (String other : new TreeSet<>(contents.index().playlists().keySet())) {
            PartedPlaylist playlist = contents.parted(title, other);
            if (playlist == null) {
                continue;
            }
            int count = playlist.next(false) == null || playlist.nextNumber() > own.nextNumber()
                    ? 0
                    : playlist == own ? open.parts().size() : playlist.partsBy(PartedPlaylist.playsUs(open));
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
