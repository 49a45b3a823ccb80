package hearthcast.client.index;

import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The pages that hold a long live title's past, as its index lists them. Such an index is only a <em>head</em>. A page is a signed
 * segment that never changes, on the asset track of the head's own edition, and is stored before any head names it. It has the format
 * of an index. Every player needs its manifest's text, but only one that goes back needs the files, so the two are kept apart.
 */
public record Pages(List<TextPage> texts, List<FilePage> files) {
    public static final Pages NONE = new Pages(List.of(), List.of());

    /** So many segments follow every page on its track. It then lies in a whole run behind the edge, which boxes serve. */
    public static final int FOLLOWED_BY = Shelf.RUN;

    /** Stands for a text page in a playlist, as a comment, or in an MPD, whose DOM keeps it.  */
    public static final Pattern MARK =
            Pattern.compile("#hearthcast-page ([0-9a-f]{32})\n|<\\?hearthcast-page ([0-9a-f]{32})\\?>");

    /** Names that count up are in this order. */
    public static final Comparator<String> NAME_ORDER =
            Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

    private static final int ID_BYTES = 16;

    /**
     * Whole lines of a playlist, or whole elements of an MPD.
     *
     * @param opening by this and the length, a gateway finds it in the text that it had before
     */
    public record TextPage(String id, Piece piece, String opening, int chars) {
        public static byte[] toFields(String text) {
            return new TitleIndex(text, Map.of(), Map.of(), List.of()).toFields();
        }

        public static String read(byte[] content) throws IOException {
            return TitleIndex.fromBytes(content).entry();
        }

        /** Its text, if that is part of this one. */
        public Optional<String> findIn(String text) {
            for (int at = text.indexOf(opening);
                    at >= 0 && at + chars <= text.length();
                    at = text.indexOf(opening, at + 1)) {
                if (idOf(toFields(text.substring(at, at + chars))).equals(id)) {
                    return Optional.of(text.substring(at, at + chars));
                }
            }
            return Optional.empty();
        }

        public static String mark(String id, boolean isMpd) {
            return isMpd ? "<?hearthcast-page " + id + "?>" : "#hearthcast-page " + id + "\n";
        }
    }

    /**
     * Pieces of files, as its head would list them.
     *
     * @param sharesFiles whether one of its files has further pieces elsewhere
     * @param spans the keys of its pieces, so that origins need not open it
     */
    public record FilePage(String id, Piece piece, Names names, boolean sharesFiles, List<Span> spans) {
        public static byte[] toFields(Map<String, List<Piece>> files) {
            return new TitleIndex("", Map.of(), files, List.of()).toFields();
        }

        public static Map<String, List<Piece>> read(byte[] content) throws IOException {
            return TitleIndex.fromBytes(content).files();
        }

        public boolean has(long key) {
            return spans.stream().anyMatch(span -> span.first <= key && key <= span.last);
        }
    }

    /**
     * What the names in a page have in common, and the bytes that its pieces lie between.
     *
     * @param first by {@link #NAME_ORDER}
     */
    public record Names(String prefix, String first, String last, boolean hasVersions, long from, long to) {
        public boolean mayInclude(String name) {
            return name.startsWith(prefix)
                    && (hasVersions || !name.contains("//"))
                    && NAME_ORDER.compare(first, name) <= 0
                    && NAME_ORDER.compare(name, last) <= 0;
        }
    }

    /** Consecutive keys. */
    public record Span(long first, long last) {}

    /** The same for the same fields, in any edition. */
    public static String idOf(byte[] fields) {
        return HexFormat.of().formatHex(Sha256.of(fields), 0, ID_BYTES);
    }

    /** From a match of {@link #MARK}. */
    public static String idIn(MatchResult mark) {
        return mark.group(1) != null ? mark.group(1) : mark.group(2);
    }

    public boolean isEmpty() {
        return texts.isEmpty() && files.isEmpty();
    }

    /** Those that carry the pages themselves. */
    public Stream<Piece> pieces() {
        return Stream.concat(texts.stream().map(TextPage::piece), files.stream().map(FilePage::piece));
    }

    /** Those of the segments that its pages list. */
    LongStream keys() {
        return files.stream()
                .flatMap(page -> page.spans.stream())
                .flatMapToLong(span -> LongStream.rangeClosed(span.first, span.last));
    }

    /** The last of those in this rendition, if any. */
    public LongStream newest(int rendition) {
        return files.stream()
                .flatMap(page -> page.spans.stream())
                .mapToLong(Span::last)
                .filter(key -> SegmentKey.rendition(key) == rendition)
                .max()
                .stream();
    }

    void write(DataOutputStream out) throws IOException {
        out.writeInt(texts.size());
        for (TextPage page : texts) {
            TitleIndex.writeText(out, page.id);
            TitleIndex.writePiece(out, page.piece);
            TitleIndex.writeText(out, page.opening);
            out.writeInt(page.chars);
        }
        out.writeInt(files.size());
        for (FilePage page : files) {
            TitleIndex.writeText(out, page.id);
            TitleIndex.writePiece(out, page.piece);
            TitleIndex.writeText(out, page.names.prefix);
            TitleIndex.writeText(out, page.names.first);
            TitleIndex.writeText(out, page.names.last);
            out.writeBoolean(page.names.hasVersions);
            out.writeLong(page.names.from);
            out.writeLong(page.names.to);
            out.writeBoolean(page.sharesFiles);
            out.writeInt(page.spans.size());
            for (Span span : page.spans) {
                out.writeLong(span.first);
                out.writeLong(span.last);
            }
        }
    }

    static Pages read(DataInputStream in) throws IOException {
        List<TextPage> texts = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            texts.add(new TextPage(
                    TitleIndex.readText(in), TitleIndex.readPiece(in), TitleIndex.readText(in), in.readInt()));
        }
        List<FilePage> files = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            files.add(new FilePage(
                    TitleIndex.readText(in), TitleIndex.readPiece(in), readNames(in), in.readBoolean(), readSpans(in)));
        }
        return new Pages(texts, files);
    }

    private static Names readNames(DataInputStream in) throws IOException {
        return new Names(
                TitleIndex.readText(in),
                TitleIndex.readText(in),
                TitleIndex.readText(in),
                in.readBoolean(),
                in.readLong(),
                in.readLong());
    }

    private static List<Span> readSpans(DataInputStream in) throws IOException {
        List<Span> spans = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            spans.add(new Span(in.readLong(), in.readLong()));
        }
        return spans;
    }
}
