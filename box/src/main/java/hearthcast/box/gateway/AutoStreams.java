package hearthcast.box.gateway;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.client.Fetched;
import hearthcast.client.index.MixedTracks;
import hearthcast.client.index.Piece;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Adds automatic streams to what was published. Such a stream has URLs of its own, and each of its segments is the best rung
 * that has come in time. So nothing is promised to its player, and the player need not be steered. Thread-safe; calls block.
 */
final class AutoStreams {
    private final OpenTitles titles;
    private final Memory memory;

    AutoStreams(OpenTitles titles, Memory memory) {
        this.titles = titles;
        this.memory = memory;
    }

    Found find(Title title, Request request) throws Unavailable, InterruptedException {
        Target asked = request.target();
        boolean isAuto = asked.isSurelyAuto() || (asked.isAuto() && !isPublished(title, request));
        Target target = isAuto ? asked.published() : asked;
        Found found = titles.find(title, request.withTarget(target));
        if (found instanceof Found.Text(Document document, String query)) {
            if (document.listsPlaylists() && (isAuto || request.isOfferedAuto())) {
                Rungs rungs = rungs(title, request);
                return new Found.Text(
                        AutoPlaylists.top(document, target.path(), rungs, request.player(), !isAuto), query);
            }
            if (request.isVlc() && !isAuto && VlcPlaylist.isNeededFor(document)) {
                return new Found.Text(document.edited(() -> new VlcPlaylist(target.path(), title.live())), query);
            }
            return isAuto && !document.isXml()
                    ? new Found.Text(
                            AutoPlaylists.media(document, target.file(), rungs(title, request), request.player()),
                            query)
                    : found;
        }
        if (isAuto && found instanceof Found.Redirect redirect) {
            return new Found.Redirect(redirect.status(), AutoPlaylists.renamed(redirect.location()));
        }
        return isAuto && found instanceof Found.File top && !top.pieces().isEmpty()
                ? choose(top, target.file(), rungs(title, request), request)
                : found;
    }

    /**
     * Gives a page's live MPD its automatic streams. A film's player can be steered, since segments are in hand for that. Call it
     * last, so that they copy all that their representations have been given.
     */
    Found addToMpd(Found found, Title title, Request request) {
        Contents last = titles.open(title).lastIndex();
        if (!(found instanceof Found.Text(Document document, String query))
                || !document.isXml()
                || !title.live()
                || last == null
                || request.player() != Player.SCRIPT
                || !request.isOfferedAuto()) {
            return found;
        }
        Set<Integer> offered = titles.open(title)
                .mixture()
                .offer(MixedTracks.of(title, last.index().rungs(), last.index().notes()));
        return offered.isEmpty() ? found : new Found.Text(document.edited(() -> new AutoMpd(offered::contains)), query);
    }

    /**
     * What takes this file's place at a CDN, which has only the published ones, or null if that cannot be told. There an MP4's
     * segment comes without its initialisation, so it has to be of the rung that the player got last. Call it for every request,
     * and before it is answered. It fetches nothing.
     */
    @Nullable
    Target atCdn(Title title, Request request) {
        Target asked = request.target();
        if (PartName.parse(asked.path()) != null) {
            return asked.isAuto() ? null : asked;
        }
        Mixture mixture = titles.open(title).mixture();
        Caller caller = Caller.of(request);
        if (asked.auto().equals(Target.OWN_MAP)) {
            mixture.onMapAsked(caller);
        }
        Contents last = titles.open(title).lastIndex();
        if (asked.isSurelyAuto() && !asked.is(Target.MP4)) {
            return asked.published();
        } else if (last == null) {
            return asked.isAuto() ? null : asked;
        }
        Rungs rungs = new Rungs(title, last.index());
        boolean isAuto = asked.isSurelyAuto() || (asked.isAuto() && !rungs.lists(asked.file()));
        if (asked.isBare() || (isAuto && !asked.isSurelyAuto() && mayBePaged(asked, rungs))) {
            return isAuto ? null : asked;
        }
        Target own = isAuto ? asked.published() : asked;
        if (isAuto && mixture.hasLowerDecoder(caller)) {
            rungs = titles.pages().withKept(rungs, page -> page.names().mayInclude(own.file()));
        }
        List<Piece> pieces = rungs.index().files().getOrDefault(own.file(), List.of());
        if (pieces.isEmpty()) {
            boolean isPaged = isAuto && !last.index().playlists().containsKey(own.file());
            return isPaged && mixture.hasLowerDecoder(caller) ? null : own;
        }
        Piece piece = pieces.getFirst();
        int track = title.track(piece.track()) == null
                ? piece.track()
                : mixture.decodable(caller, title.top(piece.track()), piece.track(), isAuto);
        if (track == piece.track() || track == Track.NONE) {
            return track == Track.NONE ? null : own;
        }
        long key = SegmentKey.onTrack(piece.key(title.id()), track);
        String lower = titles.pages().withKept(rungs, page -> page.has(key)).nameOf(key);
        return lower == null || lower.contains("//") || !own.version().isEmpty() ? null : own.withPath(lower);
    }

    private boolean isPublished(Title title, Request request) throws Unavailable, InterruptedException {
        Rungs rungs = rungs(title, request);
        String name = request.target().file();
        return rungs.lists(name) || titles.pages().file(title, rungs.index(), name, null, request.patience()) != null;
    }

    private static boolean mayBePaged(Target target, Rungs rungs) {
        return rungs.index().pages().files().stream()
                .anyMatch(page -> page.names().mayInclude(target.file()));
    }

    /** A live ladder may stop being seamless. Its player then gets the top rung, and is steered off it like any other. */
    private Found choose(Found.File top, String name, Rungs known, Request request)
            throws Unavailable, InterruptedException {
        Piece piece = top.pieces().getFirst();
        long key = top.playback().key(piece);
        try (Memory.Share room =
                memory.take(key, piece.length(), request.patience().left())) {
            boolean isOpening = request.target().is(Target.OPENING);
            boolean hasChoice = !isOpening
                    && top.pieces().size() == 1
                    && piece.edition() == Piece.OWN
                    && known.hasChoice(piece.track());
            Rungs near = hasChoice ? titles.pages().withRungsOf(key, known, request.patience()) : known;
            Fetched best = hasChoice
                    ? top.playback().fetchBest(known.title(), piece, segment -> isListed(near, segment), request, room)
                    : null;
            List<Piece> pieces = top.pieces();
            List<Piece> map = null;
            if (best != null && best.segment() != key) {
                // One rung's live segment may be listed an index later than another's.
                Rungs rungs = near.nameOf(best.segment()) != null ? near : newest(known.title(), request);
                String lower = rungs.hasChoice(piece.track()) ? rungs.nameOf(best.segment()) : null;
                map = lower == null ? null : lookup(rungs, request).mapOf(best.segment(), name);
                pieces = map == null
                        ? pieces
                        : Objects.requireNonNull(rungs.index().files().get(lower));
                best = map == null ? null : best;
            }
            if (!isOpening
                    && !titles.open(known.title()).mixture().needsInitialization(piece, hasChoice, map != null)) {
                map = List.of();
            } else if (map == null) {
                map = lookup(known, request).mapOf(piece, name, request.target().auto());
            }
            if (map == null) {
                throw new Unavailable("the index does not tell this segment's initialisation", 0);
            }
            ByteArrayOutputStream initialization = new ByteArrayOutputStream();
            for (Piece part : map) {
                initialization.writeBytes(top.playback().initialization(part, request, room));
            }
            return new Found.Chosen(
                    new Found.File(top.playback(), top.contentType(), pieces, top.isLive()),
                    initialization.toByteArray(),
                    titles.open(known.title())
                            .mixture()
                            .gift(
                                    Caller.of(request),
                                    known.title(),
                                    piece.track(),
                                    pieces.getFirst().track()),
                    new AtomicReference<>(best));
        }
    }

    private Lookup lookup(Rungs rungs, Request request) {
        return new Lookup(titles.pages(), rungs, request.patience());
    }

    /** One rung's encoder may have stopped. The player's reloads may have brought a newer index since it asked. */
    private boolean isListed(Rungs known, long segment) {
        Contents now = titles.open(known.title()).knownIndex();
        return known.nameOf(segment) != null
                || (now != null && new Rungs(known.title(), now.index()).nameOf(segment) != null);
    }

    private Rungs rungs(Title title, Request request) throws Unavailable, InterruptedException {
        Contents known = titles.open(title).knownIndex();
        return known != null ? new Rungs(title, known.index()) : newest(title, request);
    }

    private Rungs newest(Title title, Request request) throws Unavailable, InterruptedException {
        return new Rungs(
                title, titles.open(title).certainIndex(request.patience()).index());
    }
}
