package hearthcast.box.gateway;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.stream.IntStream;

/** Adds a channel's parts to what was published, for players that may know what to do with them. Thread-safe; calls block. */
final class LowLatency {
    private final OpenTitles titles;
    private final AutoStreams streams;

    LowLatency(OpenTitles titles, AutoStreams streams) {
        this.titles = titles;
        this.streams = streams;
    }

    static boolean hasParts(Title title) {
        return IntStream.range(0, title.tracks().size()).anyMatch(title::hasParts);
    }

    Found find(Title title, Request request, boolean hasFallback) throws Unavailable, InterruptedException {
        if (!hasParts(title) || titles.isRevoked()) {
            return streams.find(title, request, hasFallback);
        }
        OpenTitle opened = titles.open(title);
        Target target = request.target();
        PartName part = PartName.parse(target.path());
        if (part != null && title.hasParts(part.track())) {
            return new Found.Parts(title, opened, part, false);
        }
        PartName first = opened.announced().find(target.path());
        if (first != null
                && takesChunks(request)
                && !opened.isSuperseded()
                && !opened.anyIndex(request.patience()).index().files().containsKey(target.file())) {
            return new Found.Parts(title, opened, first, true);
        }
        Contents known = opened.knownIndex();
        Document reloaded = known == null || target.isBare() ? null : known.document(target.path());
        if (reloaded != null && reloaded.isXml() && request.player().mayTakeParts()) {
            new LowLatencyDash(title, opened, request).awaitBeginning();
        }
        Found found = streams.find(title, request, hasFallback);
        if (!(found instanceof Found.Text(Document document, String query))
                || !request.player().mayTakeParts()) {
            return found;
        }
        Contents contents = opened.anyIndex(request.patience());
        if (document.listsPlaylists() || contents.index().hasEnded()) {
            return found;
        }
        if (document.isXml()) {
            return new Found.Text(new LowLatencyDash(title, opened, request).write(document), query);
        }
        boolean isAuto = target.isAuto() && !contents.index().playlists().containsKey(target.path());
        Found answer = new LowLatencyHls(title, opened, request, isAuto).answer(query);
        if (answer != null) {
            return answer;
        }
        Title newest = titles.title(target, request.patience());
        return newest != null && newest.id() > title.id() && newest.programme() == title.programme()
                ? find(newest, request, hasFallback)
                : streams.find(title, request, hasFallback);
    }

    /** Only an answer in chunks can be seen to have been cut short. Any other request waits until the segment is whole. */
    private static boolean takesChunks(Request request) {
        return request.head().protocolVersion().equals(HttpVersion.HTTP_1_1)
                && request.method().equals(HttpMethod.GET)
                && request.header("Range") == null;
    }
}
