package hearthcast.box.gateway;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;

/** Adds a channel's parts to what was published, for players that may know what to do with them. Thread-safe; calls block. */
final class LowLatency {
    private final OpenTitles titles;
    private final AutoStreams streams;

    LowLatency(OpenTitles titles, AutoStreams streams) {
        this.titles = titles;
        this.streams = streams;
    }

    /** The others ignore parts, and some read every rung's playlist, whose parts would then be fetched for nothing. */
    static boolean mayTakeParts(Request request) {
        return request.player() == Player.SCRIPT || request.player() == Player.OTHER;
    }

    Found find(Title title, Request request) throws Unavailable, InterruptedException {
        if (!title.hasParts() || titles.isRevoked()) {
            return streams.find(title, request);
        }
        OpenTitle opened = titles.open(title);
        IndexVigil vigil = opened.vigil();
        Target target = request.target();
        PartName part = PartName.parse(target.path());
        if (part != null && title.hasParts(part.track())) {
            return new Found.Parts(title, opened, part, false);
        }
        Target own = target.isSurelyAuto() ? target.published() : target;
        PartName first = vigil.announced().find(own.path());
        if (first != null
                && takesChunks(request)
                && !vigil.isSuperseded()
                && !vigil.anyIndex(request.patience()).index().files().containsKey(own.file())) {
            return new Found.Parts(title, opened, first.chosen(target.isSurelyAuto()), true);
        }
        if (!mayTakeParts(request)) {
            return streams.find(title, request);
        }
        Contents known = opened.knownIndex();
        Document reloaded = known == null || target.isBare() ? null : known.document(target.path());
        if (reloaded != null && reloaded.isXml()) {
            new LowLatencyDash(title, opened, request).awaitBeginning();
        }
        if (!vigil.holds(title, request.withTarget(target.isAuto() ? target.published() : target))) {
            Found found = streams.find(title, request);
            if (!(found instanceof Found.Text(Document document, String query)) || document.listsPlaylists()) {
                return found;
            } else if (document.isXml()) {
                return new Found.Text(new LowLatencyDash(title, opened, request).write(document), query);
            }
        }
        return mediaPlaylist(title, opened, request);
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
