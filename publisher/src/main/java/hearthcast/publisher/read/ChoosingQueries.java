package hearthcast.publisher.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.PlaylistLine;
import hearthcast.origin.format.FileRole;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Body;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Reference.Kind;
import java.io.IOException;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds out whether a public file's query chooses it, as {@code ?lang=fr} may. Players get no query, so at a fallback its
 * path alone would give them another file. The source is asked without each parameter in turn. Thread-safe.
 */
final class ChoosingQueries {
    private static final int SAMPLE_BYTES = 32 << 10;
    private static final int MAX_PLAYLIST_BYTES = 32 << 20;

    /** Two languages may open with the same logo, so a value is tried on more than one file. */
    private static final int TRIES = 3;

    /** Of a parameter in one manifest. It may have another for each file. */
    private static final int MOST_VALUES = 8;

    /** One parameter of one manifest's URLs. */
    private static final class Parameter {
        final Map<String, Integer> tries = new ConcurrentHashMap<>();
        final AtomicInteger failures = new AtomicInteger();
        volatile boolean chooses;

        /** The source refuses a caller without it, as a fallback would. */
        volatile boolean isNeeded;
    }

    private final WebFolder web;
    private final Map<List<String>, Parameter> parameters = new ConcurrentHashMap<>();

    ChoosingQueries(WebFolder web) {
        this.web = web;
    }

    /**
     * @param manifest the path of the one that lists the URL
     * @param mayGrow whether two sizes may be those of one file
     */
    boolean chooses(String manifest, URI url, Kind kind, boolean mayGrow) {
        List<String> pairs = List.of(Objects.toString(url.getRawQuery(), "").split("&"));
        for (String pair : pairs) {
            String name = pair.split("=", 2)[0];
            if (pair.isEmpty() || SourceTokens.isCredential(name)) {
                continue;
            }
            Parameter one =
                    parameters.computeIfAbsent(List.of(manifest, pair.contains("=") ? name : ""), _ -> new Parameter());
            boolean isDue = one.tries.containsKey(pair)
                    ? one.tries.getOrDefault(pair, 0) < TRIES
                    : one.tries.size() < MOST_VALUES;
            if (!one.chooses && !one.isNeeded && one.failures.get() < TRIES && isDue) {
                one.tries.merge(pair, 1, Integer::sum);
                String rest =
                        pairs.stream().filter(other -> !other.equals(pair)).collect(Collectors.joining("&"));
                URI bare = URI.create(Urls.shown(url) + (rest.isEmpty() ? "" : "?" + rest));
                try {
                    one.chooses = kind == Kind.PLAYLIST ? listsOthers(bare, url) : differs(bare, url, kind, mayGrow);
                } catch (Refused e) {
                    one.isNeeded = e.isDenial();
                } catch (IOException _) {
                    // The next file is tried, and this one's own reader says what is wrong.
                    one.failures.incrementAndGet();
                }
            }
            if (one.chooses) {
                return true;
            }
        }
        return false;
    }

    private boolean differs(URI bare, URI whole, Kind kind, boolean mayGrow) throws IOException {
        FileRole role = Reference.whole(kind, "", whole, "").role();
        long bareSize =
                askUnlisted(bare, whole, (http, url) -> http.stat(url, role)).size();
        long size = web.withAnyToken(whole, (http, url) -> http.stat(url, role)).size();
        long shared = Math.min(size, bareSize);
        int length = (int) Math.min(shared, SAMPLE_BYTES);
        WebFolder.Request<byte[]> sample =
                (http, url) -> http.read(url, (shared - length) / 2, length, HttpSource.ANY_SIZE);
        return (size != bareSize && !mayGrow)
                || !Arrays.equals(askUnlisted(bare, whole, sample), web.withAnyToken(whole, sample));
    }

    /** Two readings of one playlist may differ, so it is known by a segment: one that both list, if there is any. */
    private boolean listsOthers(URI bare, URI whole) throws IOException {
        WebFolder.Request<Body> read = (http, url) -> http.whole(url, MAX_PLAYLIST_BYTES, FileRole.MANIFEST);
        List<URI> theirs = segmentsOf(askUnlisted(bare, whole, read));
        List<URI> own = segmentsOf(web.withAnyToken(whole, read));
        if (own.isEmpty() || theirs.isEmpty()) {
            return own.size() != theirs.size();
        }
        URI one = own.get(own.size() / 2);
        URI other = theirs.stream()
                .filter(url -> url.getPath().equals(one.getPath()))
                .reduce((_, _) -> theirs.get(theirs.size() / 2))
                .orElse(theirs.get(theirs.size() / 2));
        return !theirs.contains(one) && differs(other, one, Kind.SEGMENT, true);
    }

    /** A script may fail for good without a parameter, so only the listed URL is waited for. */
    private <T> T askUnlisted(URI bare, URI whole, WebFolder.Request<T> request) throws IOException {
        WebFolder.Request<T> once = (http, url) -> request.to(http.once(), url);
        try {
            return web.withAnyToken(bare, once);
        } catch (Refused e) {
            throw e;
        } catch (IOException _) {
            web.withAnyToken(whole, request);
            return web.withAnyToken(bare, once);
        }
    }

    private static List<URI> segmentsOf(Body body) {
        return PlaylistLine.split(new String(body.bytes(), UTF_8)).stream()
                .filter(PlaylistLine::isUri)
                .flatMap(line ->
                        Stream.ofNullable(Urls.resolve(body.url(), line.text().strip())))
                .toList();
    }
}
