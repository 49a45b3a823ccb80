package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.hls.GatewayLink;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.TitleIndex;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A playlist or MPD, and the places in it where a query goes. With a long token on each of many segments it may be
 * hundreds of times its own size, so it is never put together in memory.
 */
final class Document {
    private static final int LINK_BYTES = 32;

    /** Group 1 is the namespace's prefix, with its colon. */
    private static final Pattern PERIOD = Pattern.compile("<((?:[\\w.-]+:)?)Period[\\s>]");

    /** Bounds the copies of the text. */
    private static final int PART_CHARS = 8 << 10;

    private final String text;
    private final List<GatewayLink> links;
    private final boolean isXml;
    private final boolean listsPlaylists;

    private Document(String text, List<GatewayLink> links, boolean isXml) {
        this.text = text;
        this.links = links;
        this.isXml = isXml;
        listsPlaylists = !isXml && listsPlaylists(text);
    }

    static boolean listsPlaylists(String text) {
        return text.contains("#EXT-X-STREAM-INF:");
    }

    static Document of(String text) {
        boolean isXml = TitleIndex.isMpd(text);
        return new Document(text, isXml ? GatewayLink.inMpd(text) : GatewayLink.inPlaylist(text), isXml);
    }

    /** An MPD that has its players fetch their updates from this URL (ISO/IEC 23009-1, A.11). */
    Document withLocation(String url) {
        return of(PERIOD.matcher(text)
                .replaceFirst(
                        "<$1Location>" + Matcher.quoteReplacement(url.replace("&", "&amp;")) + "</$1Location>$0"));
    }

    /** A media playlist as it was before its last segment, unless that is its only one. */
    Document withoutLastSegment() {
        List<PlaylistLine> lines = PlaylistLine.split(text);
        int[] uris = IntStream.range(0, lines.size())
                .filter(at -> lines.get(at).isUri())
                .toArray();
        return uris.length < 2
                ? this
                : of(lines.subList(0, uris[uris.length - 2] + 1).stream()
                        .map(line -> line.text() + "\n")
                        .collect(Collectors.joining()));
    }

    boolean hasEnded() {
        return TitleIndex.isEnded(text);
    }

    String text() {
        return text;
    }

    boolean isXml() {
        return isXml;
    }

    String contentType() {
        return isXml ? "application/dash+xml" : "application/vnd.apple.mpegurl";
    }

    boolean listsPlaylists() {
        return listsPlaylists;
    }

    long heapBytes() {
        return text.length() + (long) LINK_BYTES * links.size();
    }

    /** Takes a document's bytes, a part at a time. */
    @FunctionalInterface
    interface Sink {
        void accept(byte[] part) throws IOException, InterruptedException;
    }

    /**
     * Writes it with the query on every URI that leads back to the gateway.
     *
     * @param andInText what joins the query's pairs in an element's text
     */
    void write(String query, String andInText, Sink sink) throws IOException, InterruptedException {
        Insertions usual = new Insertions(query, "&");
        Insertions inText = new Insertions(query, andInText);
        int at = 0;
        for (GatewayLink link : links) {
            write(at, link.end(), sink);
            sink.accept((isXml && text.charAt(link.end()) != '"' ? inText : usual).after(link.query()));
            at = link.end();
        }
        write(at, text.length(), sink);
    }

    private void write(int from, int to, Sink sink) throws IOException, InterruptedException {
        for (int at = from, end; at < to; at = end) {
            end = Math.min(to, at + PART_CHARS);
            end += end < to && Character.isLowSurrogate(text.charAt(end)) ? 1 : 0;
            sink.accept(text.substring(at, end).getBytes(UTF_8));
        }
    }

    /** What goes after a URI. A packager's own query on a playlist comes back in the token, and is not said twice. */
    private final class Insertions {
        private final List<String> pairs;
        private final String and;
        private @Nullable String lastOwn;
        private byte[] last;

        Insertions(String query, String and) {
            this.and = and;
            pairs = query.isEmpty() ? List.of() : List.of(query.split("&", -1));
            last = make(null);
        }

        byte[] after(@Nullable String own) {
            if (!Objects.equals(own, lastOwn)) {
                lastOwn = own;
                last = make(own);
            }
            return last;
        }

        private byte[] make(@Nullable String own) {
            Set<String> present = own == null ? Set.of() : Set.copyOf(Arrays.asList(own.split("&(amp;)?", -1)));
            String missing =
                    pairs.stream().filter(pair -> !present.contains(pair)).collect(Collectors.joining("&"));
            String added = missing.isEmpty() ? "" : ((own == null ? "?" : "&") + missing).replace("&", and);
            return (isXml ? added.replace("&", "&amp;").replace("$", "%24").replace("'", "%27") : added)
                    .getBytes(UTF_8);
        }
    }
}
