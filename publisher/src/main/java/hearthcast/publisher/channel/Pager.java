package hearthcast.publisher.channel;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Pages.FilePage;
import hearthcast.client.index.Pages.TextPage;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.live.Stowage;
import hearthcast.publisher.live.Stowage.StowedFiles;
import hearthcast.publisher.live.Stowage.StowedText;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns one edition's live indexes into heads and {@link Pages}, and back. The rest of the publisher sees whole indexes, but for a past that it has sealed. A page
 * stays for as long as the index has all that is in it, so filling, sliding and splicing need no rules here. For one thread.
 */
final class Pager {
    /** A page that no head names any more stays for gateways that are behind, as long as a segment does at least. */
    private static final long KEPT_MS = 120_000;

    /** A head names a page that no origin in reach has. */
    static final class Missing extends IOException {
        private static final long serialVersionUID = 1;

        Missing(long key) {
            super("page " + SegmentKey.format(key) + " of its past is on no origin in reach");
        }
    }

    /** Gives a stored segment's content. */
    interface Reader {
        byte @Nullable [] read(long key) throws IOException;
    }

    /** @param recent the index without its sealed past, which the other two hold */
    record Paged(TitleIndex head, TitleIndex recent, List<StowedText> texts, List<StowedFiles> files) {
        /** Another publisher's. */
        static Paged of(TitleIndex whole) {
            return new Paged(whole, whole, List.of(), List.of());
        }

        /** It costs as much as the event is long. */
        TitleIndex whole() {
            Map<String, String> playlists = new HashMap<>(recent.playlists());
            Map<String, String> notes = new HashMap<>(recent.notes());
            Stream.of(playlists, notes).forEach(all -> all.replaceAll((_, text) -> Stowage.expand(text, texts)));
            Map<String, List<Piece>> all = new HashMap<>(recent.files());
            files.forEach(page -> page.files().forEach((name, more) -> all.merge(name, more, Pager::join)));
            return recent.with(playlists, all, notes, recent.pages());
        }
    }

    private record Stored(Piece piece, long namedMs) {}

    private final LiveFiles files;
    private final TextCutter texts;
    private final FileCutter pieces = new FileCutter();

    /** By id. */
    private final Map<String, Stored> stored = new HashMap<>();

    private boolean hasSent;

    Pager(LiveFiles files) {
        this(files, new Stowage());
    }

    Pager(LiveFiles files, Stowage stowage) {
        this.texts = new TextCutter(stowage);
        this.files = files;
    }

    /** The index that a head and its pages make up. It still lists the pages, for {@link #adopt}. */
    static TitleIndex whole(TitleIndex head, int edition, Reader origins) throws IOException {
        if (head.pages().isEmpty()) {
            return head;
        }
        Map<String, String> byId = new HashMap<>();
        for (TextPage page : head.pages().texts()) {
            byId.put(page.id(), TextPage.read(read(page.piece(), edition, origins)));
        }
        Map<String, List<Piece>> all = new HashMap<>(head.files());
        for (FilePage page : head.pages().files()) {
            FilePage.read(read(page.piece(), edition, origins))
                    .forEach((name, more) -> all.merge(name, more, Pager::join));
        }
        return head.with(filled(head.playlists(), byId), all, filled(head.notes(), byId), head.pages());
    }

    /** Cuts the texts of this whole index where its publisher did, so that homes have those pages already. */
    void adopt(TitleIndex index) {
        index.playlists()
                .forEach((path, text) -> texts.adopt(path, text, index.pages().texts()));
    }

    /** Every page is stored anew in the next edition, since the origins may have lost this one's. */
    void leave() {
        stored.clear();
    }

    /** Those among these keys are stored anew with the next head. Tells whether there are any. */
    boolean forget(Set<Long> lost, int edition) {
        return stored.values().removeIf(page -> lost.contains(page.piece.key(edition)));
    }

    /** Gives the index's new pages their places among the files, which have to be stored before the head that it returns. */
    TitleIndex head(TitleIndex whole, int edition, long nowMs) {
        return page(whole, List.of(), edition, nowMs).head;
    }

    /** The same for one whose playlists may mark pages already, and which lacks these files. */
    Paged page(TitleIndex given, List<StowedFiles> stowed, int edition, long nowMs) {
        hasSent = false;
        Map<String, StowedText> stowedTexts = new LinkedHashMap<>();
        Map<String, String> playlists = new TreeMap<>(given.playlists());
        Map<String, String> notes = new TreeMap<>(given.notes());
        int manifests = playlists.size();
        Consumer<StowedText> listing = page -> stowedTexts.put(page.id(), page);
        playlists.replaceAll((path, text) -> texts.cut(path, text, manifests, listing));
        notes.replaceAll((subject, text) ->
                subject.startsWith(TitleIndex.SEQUEL_NOTE) ? texts.cut(subject, text, manifests, listing) : text);
        List<TextPage> textPages = stowedTexts.values().stream()
                .map(page ->
                        new TextPage(page.id(), store(page.id(), page::packed, nowMs), page.opening(), page.chars()))
                .toList();
        List<FilePage> filePages = new ArrayList<>();
        for (StowedFiles page : stowed) {
            filePages.add(new FilePage(
                    page.id(), store(page.id(), page::packed, nowMs), page.names(), page.sharesFiles(), page.spans()));
        }
        FileCutter.Cut cut = pieces.cut(given.files(), edition);
        for (FileCutter.Sheaf sheaf : cut.sheaves()) {
            Supplier<byte[]> packed = () -> TitleIndex.pack(FilePage.toFields(sheaf.files()));
            boolean sharesFiles = sheaf.isPartOf(given.files())
                    || stowed.stream()
                            .anyMatch(page -> page.sharesFiles()
                                    && page.names().mayInclude(sheaf.names().first()));
            filePages.add(new FilePage(
                    sheaf.id(), store(sheaf.id(), packed, nowMs), sheaf.names(), sharesFiles, sheaf.spans()));
            files.stow(
                    sheaf.files(),
                    () -> new StowedFiles(sheaf.id(), packed.get(), sheaf.names(), sharesFiles, sheaf.spans()));
        }
        if (hasSent) {
            files.fill(TrackLayout.ASSET_TRACK, files.nextSequence(TrackLayout.ASSET_TRACK) + Pages.FOLLOWED_BY);
        }
        stored.values().removeIf(page -> nowMs - page.namedMs > KEPT_MS);
        TitleIndex head = given.with(playlists, cut.loose(), notes, new Pages(textPages, filePages));
        return new Paged(
                head,
                given.with(given.playlists(), given.files(), given.notes(), head.pages()),
                List.copyOf(stowedTexts.values()),
                stowed);
    }

    /** Those that origins should keep. */
    Stream<Long> keys(int edition) {
        return stored.values().stream().map(page -> page.piece.key(edition));
    }

    private Piece store(String id, Supplier<byte[]> packed, long nowMs) {
        Stored page = stored.get(id);
        Piece piece = page == null ? files.sendPage(packed.get()) : page.piece;
        hasSent |= page == null;
        stored.put(id, new Stored(piece, nowMs));
        return piece;
    }

    private static byte[] read(Piece page, int edition, Reader origins) throws IOException {
        byte[] content = origins.read(page.key(edition));
        if (content == null || !page.matches(content)) {
            throw new Missing(page.key(edition));
        }
        return content;
    }

    private static Map<String, String> filled(Map<String, String> heads, Map<String, String> byId) {
        Map<String, String> whole = new HashMap<>(heads);
        whole.replaceAll((_, head) -> Pages.MARK
                .matcher(head)
                .replaceAll(mark -> Matcher.quoteReplacement(
                        Objects.requireNonNullElse(byId.get(Pages.idIn(mark)), mark.group()))));
        return whole;
    }

    private static List<Piece> join(List<Piece> some, List<Piece> others) {
        return Stream.concat(some.stream(), others.stream())
                .sorted(Comparator.comparingLong(Piece::offset))
                .toList();
    }
}
