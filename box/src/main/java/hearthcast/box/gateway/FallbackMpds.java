package hearthcast.box.gateway;

import hearthcast.box.gateway.OpenTitles.Found;
import hearthcast.client.admin.HttpCaller;
import hearthcast.client.index.Dom;
import hearthcast.client.index.FallbackUrl;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.client.index.Uris;
import hearthcast.core.catalog.Title;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/**
 * Sees ffmpeg, mpv and VLC through a cut on live DASH. They keep an MPD's first templates, whose names the fallback lacks, so
 * sending them to its MPD stops them. The gateway reads that MPD for them, and redirects each segment. Thread-safe; calls block.
 */
final class FallbackMpds {
    private static final int MOST_BYTES = 2 << 20;
    private static final int MOST_KEPT = 4;
    private static final int MOST_REDIRECTS = 4;
    private static final Set<Integer> REDIRECTS = Set.of(301, 302, 303, 307, 308);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** ffmpeg reloads without a pause while it waits for a segment. */
    private static final Duration FRESH = Duration.ofSeconds(1);

    /** A scheduler that has returned may take this long to know a channel's edge again. */
    private static final Duration RETURN = Duration.ofSeconds(15);

    private record Source(int edition, String url) {}

    private record Reading(CompletableFuture<Optional<FallbackMpd>> mpd, long atNs) {}

    private final SequencedMap<Source, Reading> readings = new LinkedHashMap<>();

    private volatile long returnedByNs = System.nanoTime();

    /** Most homes never need one. */
    private @Nullable HttpCaller http;

    /** The MPD, or a redirect for one of its files. Null for anything else, or if the fallback does not go on from the index. */
    @Nullable
    Found whileCutOff(Title title, TitleIndex last, FallbackUrl fallback, Request request) throws InterruptedException {
        Found found = find(title, last, fallback, request);
        if (found != null) {
            returnedByNs = System.nanoTime() + RETURN.toNanos();
        }
        return found;
    }

    /** Just after a cut, the home's index may lack what players have been told of. */
    Found afterCut(Found own, Title title, TitleIndex last, FallbackUrl fallback, Request request)
            throws InterruptedException {
        boolean mayLack = own instanceof Found.Nothing && System.nanoTime() - returnedByNs < 0;
        return mayLack && find(title, last, fallback, request) instanceof Found.Elsewhere there ? there : own;
    }

    private @Nullable Found find(Title title, TitleIndex last, FallbackUrl fallback, Request request)
            throws InterruptedException {
        Target target = request.target();
        String folder = target.path().substring(0, target.path().lastIndexOf('/') + 1);
        Map.Entry<String, String> published = last.playlists().entrySet().stream()
                .filter(text -> TitleIndex.isMpd(text.getValue()))
                .filter(text -> folder.startsWith(TrackLayout.LIVE_MPD_FOLDER)
                        ? text.getValue().contains(folder)
                        : text.getKey().equals(target.path()))
                .findFirst()
                .orElse(null);
        if (published == null || !title.live() || last.hasEnded() || request.player() != Player.DESKTOP) {
            return null;
        }
        String url = fallback.of(Uris.encodePath(published.getKey()), target.token());
        var reading = read(new Source(title.id(), url), published.getValue());
        FallbackMpd mpd = request.patience().outlasts(reading) ? reading.join().orElse(null) : null;
        if (mpd == null) {
            return null;
        }
        if (published.getKey().equals(target.path())) {
            String updates = target.in(title.programme()).relativeUrl();
            return OpenTitles.inEdition(mpd.document().withLocation(updates), title, target);
        }
        URI file = mpd.files().get(target.path());
        return file == null
                ? new Found.Nothing("the title has no such file")
                : new Found.Elsewhere(title, withQueries(file, fallback, target));
    }

    /** No other host gets the fallback's query or the viewer's token. */
    private static String withQueries(URI file, FallbackUrl fallback, Target target) {
        String url = file.toASCIIString();
        return url.startsWith(fallback.folder())
                ? fallback.of(
                        Uris.path(url).substring(fallback.folder().length()),
                        Objects.requireNonNullElse(file.getRawQuery(), "") + "&" + target.token())
                : url;
    }

    private synchronized CompletableFuture<Optional<FallbackMpd>> read(Source source, String published) {
        Reading last = readings.get(source);
        if (last == null || (last.mpd.isDone() && System.nanoTime() - last.atNs > FRESH.toNanos())) {
            var mpd = CompletableFuture.completedFuture(source.url)
                    .thenCompose(url ->
                            get(URI.create(url), published, MOST_REDIRECTS, System.nanoTime() + TIMEOUT.toNanos()))
                    .exceptionally(_ -> Optional.empty());
            last = new Reading(mpd, System.nanoTime());
            readings.putLast(source, last);
        }
        if (readings.size() > MOST_KEPT) {
            readings.pollFirstEntry();
        }
        return last.mpd;
    }

    /** Follows redirects, except out of TLS. */
    private CompletableFuture<Optional<FallbackMpd>> get(URI uri, String published, int redirects, long endNs) {
        return http().fetch(HttpCaller.Call.get(uri), MOST_BYTES, () -> {})
                .orTimeout(endNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                .thenComposeAsync(answer -> {
                    URI next = REDIRECTS.contains(answer.status()) && answer.location() != null && redirects > 0
                            ? uri.resolve(answer.location())
                            : null;
                    return next != null
                                    && ("https".equalsIgnoreCase(next.getScheme())
                                            || "http".equalsIgnoreCase(uri.getScheme()))
                            ? get(next, published, redirects - 1, endNs)
                            : CompletableFuture.completedFuture(parse(answer, uri, published));
                });
    }

    private synchronized HttpCaller http() {
        try {
            if (http == null) {
                http = new HttpCaller(SSLContext.getDefault());
            }
            return http;
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Optional<FallbackMpd> parse(HttpCaller.Outcome<byte[]> answer, URI uri, String published) {
        try {
            return answer.status() != HttpResponseStatus.OK.code()
                    ? Optional.empty()
                    : FallbackMpd.of(published, Dom.parse(new ByteArrayInputStream(answer.body())), uri, Instant.now());
        } catch (SAXException | IOException _) {
            return Optional.empty();
        }
    }
}
