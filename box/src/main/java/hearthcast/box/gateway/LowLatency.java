package hearthcast.box.gateway;

import hearthcast.box.gateway.Contents.Brink;
import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.client.index.Piece;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds a channel's parts to what was published, for players that may know what to do with them. Thread-safe; calls block. */
final class LowLatency {
    private final OpenTitles titles;
    private final AutoStreams streams;
    private final Announced announced = new Announced();

    LowLatency(OpenTitles titles, AutoStreams streams) {
        this.titles = titles;
        this.streams = streams;
    }

    /** The others ignore parts, and some read every rung's playlist, whose parts would then be fetched for nothing. */
    static boolean mayTakeParts(Request request) {
        return request.player() == Player.SCRIPT || request.player() == Player.OTHER;
    }

    Found find(Title title, Request request) throws Unavailable, InterruptedException {
        Target target = request.target();
        PartName part = title.live() ? PartName.parse(target.path()) : null;
        if ((part == null && !title.hasParts() && !announced.hasAny(title.programme())) || titles.isRevoked()) {
            return streams.find(title, request);
        }
        OpenTitle opened = titles.open(title);
        IndexVigil vigil = opened.vigil();
        Target own = target.isSurelyAuto() ? target.published() : target;
        // ffmpeg is shown no growing segment, but guesses the next name, and has to be told that it is not there yet.
        Found early = part != null
                ? part(title, opened, part, request.patience())
                : Contents.isTimed(own.path()) && !request.isFfmpeg() ? atBrink(title, own, request) : null;
        if (early != null) {
            return early;
        }
        if (!mayTakeParts(request)) {
            return streams.find(title, request);
        }
        Contents known = opened.knownIndex();
        Document reloaded = known == null || target.isBare() ? null : known.document(target.path());
        if (reloaded != null && reloaded.isXml()) {
            new LowLatencyDash(title, opened, request, announced).awaitBeginning();
        }
        if (!vigil.holds(title, request.withTarget(target.isAuto() ? target.published() : target))) {
            Found found = streams.find(title, request);
            if (!(found instanceof Found.Text(Document document, String query)) || document.listsPlaylists()) {
                return found;
            } else if (document.isXml()) {
                return new Found.Text(new LowLatencyDash(title, opened, request, announced).write(document), query);
            }
        }
        return mediaPlaylist(title, opened, request);
    }

    /** Null if its track has had no parts. This gateway's index may be older than the player's playlist. */
    private @Nullable Found part(Title title, OpenTitle opened, PartName name, Patience patience)
            throws Unavailable, InterruptedException {
        if (name.track() >= title.tracks().size()) {
            return null;
        }
        long segment = SegmentKey.of(title.id(), name.track(), name.segment());
        Contents contents = fresh(opened, patience);
        if (!title.hasParts(name.track()) && opened.playback().parts().record(name.track(), name.segment()) == null) {
            return null;
        }
        if (contents.after(segment, title.id()) > 1
                && opened.certainIndex(patience).after(segment, title.id()) > 1 + PartFinder.MOST_AHEAD) {
            opened.requireAllNames();
            return new Found.Nothing("the channel has not come so far");
        }
        return new Found.Parts(title, opened, titles.pages(), name, null);
    }

    /**
     * For the name that follows a timeline's last, which an MPD lists while its segment grows. Null for any other, and once it is
     * whole. dash.js and Shaka Player take any failure for a passing one, so one that was never finished is a gap.
     */
    private @Nullable Found atBrink(Title asked, Target target, Request request)
            throws Unavailable, InterruptedException {
        boolean isAuto = request.target().isSurelyAuto();
        String file = target.file();
        Patience patience = request.patience();
        Title title = Objects.requireNonNullElse(titles.laterEditionFor(asked, target), asked);
        OpenTitle opened = titles.open(title);
        IndexVigil vigil = opened.vigil();
        if (titles.pages().file(title, vigil.anyIndex(patience).index(), file, null, patience) != null) {
            return null;
        }
        Brink brink = fresh(opened, patience).brink(file);
        brink = brink != null ? brink : opened.certainIndex(patience).brink(file);
        Piece before = brink == null ? null : brink.before();
        if (before != null) {
            if (before.edition() == Piece.OWN
                    && opened.playback().parts().areStated(before.track())
                    && title.hasParts(before.track())
                    && takesChunks(request)
                    && !vigil.isSuperseded()) {
                PartName first = new PartName(before.track(), isAuto, before.sequence() + 1, 0);
                return new Found.Parts(title, opened, titles.pages(), first, () -> inLaterEdition(title, target));
            }
            brink = vigil.hold(patience, Patience.LONGEST_SILENCE, next -> !next.awaits(file), _ -> false)
                    .brink(file);
        }
        if (brink == null || brink.before() == null) {
            // What came before it may have left the window.
            boolean isGap = brink != null
                    || (announced.has(title.programme(), file)
                            && vigil.anyIndex(patience).hasPassedOver(file));
            return isGap ? new Found.NoContent() : null;
        } else if (titles.laterEditionFor(title, target) == null) {
            throw Patience.exhausted();
        }
        return atBrink(title, target, request);
    }

    private Found.@Nullable File inLaterEdition(Title earlier, Target target) throws Unavailable, InterruptedException {
        Title title = titles.laterEditionFor(earlier, target);
        if (title == null) {
            return null;
        }
        OpenTitle opened = titles.open(title);
        Patience patience = new Patience();
        Contents contents =
                opened.vigil().hold(patience, Patience.LONGEST_SILENCE, next -> !next.awaits(target.file()), _ -> true);
        List<Piece> pieces = contents.index().files().get(target.file());
        return pieces == null ? inLaterEdition(title, target) : new Found.File(opened.playback(), "", pieces, true);
    }

    /** A player that has paused may be the first to ask for a long time. */
    private static Contents fresh(OpenTitle opened, Patience patience) throws Unavailable, InterruptedException {
        Contents known = opened.knownIndex();
        return known != null ? known : opened.currentIndex(patience, false);
    }

    /** After the wait it is found as any other is, so that its player is kept to its programme and its start. */
    private Found mediaPlaylist(Title title, OpenTitle opened, Request request)
            throws Unavailable, InterruptedException {
        IndexVigil vigil = opened.vigil();
        Target target = request.target();
        boolean isAuto = target.isAuto()
                && !vigil.anyIndex(request.patience()).index().playlists().containsKey(target.path());
        LowLatencyHls hls = new LowLatencyHls(title, opened, request, isAuto);
        String malformed = hls.await();
        if (malformed != null) {
            return new Found.Malformed(malformed);
        }
        Title newest = vigil.isSuperseded() ? titles.title(target, request.patience()) : null;
        if (newest != null && newest.id() != title.id() && newest.programme() == title.programme()) {
            return find(newest, request);
        }
        while (true) {
            Contents before = vigil.anyIndex(request.patience());
            Found found = streams.find(title, request);
            if (!(found instanceof Found.Text(Document document, String query))) {
                return found;
            } else if (!opened.equals(titles.open(title))) {
                return found;
            } else if (before.equals(opened.lastIndex())) {
                return new Found.Text(hls.write(document, before), query);
            }
        }
    }

    /** Only an answer in chunks can be seen to have been cut short. Any other request waits until the segment is whole. */
    private static boolean takesChunks(Request request) {
        return request.head().protocolVersion().equals(HttpVersion.HTTP_1_1)
                && request.method().equals(HttpMethod.GET)
                && request.header("Range") == null;
    }
}
