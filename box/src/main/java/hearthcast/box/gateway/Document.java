package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.GatewayLink;
import hearthcast.client.index.Pages;
import hearthcast.client.index.PlaylistLine;
import hearthcast.client.index.TitleIndex;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A playlist or MPD, and the places in it where a query goes. With a long token on each of many segments it may be
 * hundreds of times its own size, so it is never put together in memory. Nor are its pages, which stay packed until their turn.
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
    private final boolean isPaged;

    /** By id, those that are marked in the text. */
    private final Map<String, byte[]> pages;

    /** Gives what changes each part of one that has pages, from the first to the last. */
    private final Supplier<UnaryOperator<String>> editors;

    private Document(
            String text,
            List<GatewayLink> links,
            boolean isXml,
            Map<String, byte[]> pages,
            Supplier<UnaryOperator<String>> editors) {
        this.pages = pages;
        isPaged = text.contains("hearthcast-page ");
        this.editors = editors;
        this.text = text;
        this.links = links;
        this.isXml = isXml;
        listsPlaylists = !isXml && listsPlaylists(text);
    }

    static boolean listsPlaylists(String text) {
        return text.contains("#EXT-X-STREAM-INF:");
    }

    static Document of(String text) {
        return of(text, TitleIndex.isMpd(text));
    }

    private static Document of(String text, boolean isXml) {
        return new Document(
                text,
                isXml ? GatewayLink.inMpd(text) : GatewayLink.inPlaylist(text),
                isXml,
                Map.of(),
                UnaryOperator::identity);
    }

    /** The ids of the pages that its text marks. */
    List<String> marks() {
        return isPaged ? Pages.MARK.matcher(text).results().map(Pages::idIn).toList() : List.of();
    }

    /** One that is written with these in place of their marks. Of the methods that change it, only the next two keep them. */
    Document withPages(Map<String, byte[]> packed) {
        return packed.isEmpty() ? this : new Document(text, links, isXml, packed, editors);
    }

    /** One with this in place of its {@link #text}, which still has the marks. */
    Document withText(String other) {
        return new Document(other, of(other, isXml).links, isXml, pages, editors);
    }

    /** @param more gives an editor for each reading, which gets whole lines or tags, in order */
    Document edited(Supplier<UnaryOperator<String>> more) {
        return !isPaged
                ? of(more.get().apply(text))
                : new Document(text, links, isXml, pages, () -> editors.get().andThen(more.get())::apply);
    }

    /** All its text. Each page is unpacked only when it is reached. */
    Iterable<String> parts() {
        List<Supplier<String>> parts = new ArrayList<>();
        int at = 0;
        for (Matcher mark = Pages.MARK.matcher(text); isPaged && mark.find(); ) {
            byte[] page = pages.get(Pages.idIn(mark));
            if (page != null) {
                String before = text.substring(at, mark.start());
                parts.add(() -> before);
                parts.add(() -> unpack(page));
                at = mark.end();
            }
        }
        String rest = text.substring(at);
        parts.add(() -> rest);
        return () -> parts.stream().map(Supplier::get).map(editors.get()).iterator();
    }

    private static String unpack(byte[] page) {
        try {
            return Pages.TextPage.read(page);
        } catch (IOException e) {
            throw new IllegalStateException("a publisher signed a page that is none", e);
        }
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
        return text.length()
                + (long) LINK_BYTES * links.size()
                + pages.values().stream().mapToLong(page -> page.length).sum();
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
        if (!isPaged) {
            write(usual, inText, sink);
            return;
        }
        for (String part : parts()) {
            of(part, isXml).write(usual, inText, sink);
        }
    }

    private void write(Insertions usual, Insertions inText, Sink sink) throws IOException, InterruptedException {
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
