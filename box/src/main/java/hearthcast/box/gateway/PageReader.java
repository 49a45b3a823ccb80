package hearthcast.box.gateway;

import hearthcast.client.index.Pages;
import hearthcast.client.index.Pages.FilePage;
import hearthcast.client.index.Pages.TextPage;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Looks up what a live index keeps in its {@link Pages}, and keeps the last that were used, packed. Thread-safe; calls block. */
final class PageReader {
    /** A household's players follow a few manifests each, and a head is a few hundred kilobytes. */
    private static final int MOST_HEADS = 12;

    private final Indexes indexes;
    private final long capacityBytes;

    /** By id, so they outlast an edition. */
    private final SequencedMap<String, byte[]> kept = new LinkedHashMap<>(16, 0.75f, true);

    /** By title and path, the text that players last got. */
    private final SequencedMap<String, String> heads = new LinkedHashMap<>();

    private long keptBytes;

    PageReader(Indexes indexes, long capacityBytes) {
        this.indexes = indexes;
        this.capacityBytes = capacityBytes;
    }

    /**
     * The manifest with all its pages at hand, so that no answer fails halfway. A new page is cut from text that players have had,
     * so those who are watching fetch none.
     */
    Document fill(Document head, Title title, TitleIndex index, String path, Patience patience)
            throws Unavailable, InterruptedException {
        String before = swapHead(title.name() + "/" + path, head.text());
        index.pages().texts().stream()
                .filter(page -> kept(page.id()) == null)
                .forEach(page -> page.findIn(before)
                        .ifPresent(text -> keep(page.id(), TitleIndex.pack(TextPage.toFields(text)))));
        return withPages(head, title, index, patience);
    }

    /** The pieces of the file that is asked for. Of one that fills many pages, only the last and those of the range. */
    @Nullable
    List<Piece> file(Title title, Contents contents, Request request) throws Unavailable, InterruptedException {
        String name = request.target().file();
        String range = request.header("If-Range") == null ? request.header("Range") : null;
        return contents.index().playlists().containsKey(name)
                ? contents.index().files().get(name)
                : file(title, contents.index(), name, range, request.patience());
    }

    /** The same index, with the files that the lower rungs have in place of this segment. */
    Rungs withRungsOf(long segment, Rungs rungs, Patience patience) throws Unavailable, InterruptedException {
        Title title = rungs.title();
        TitleIndex index = rungs.index();
        Map<String, List<Piece>> files = new HashMap<>();
        for (int down = title.rungsBelow(SegmentKey.track(segment)); down > 0; down--) {
            long lower = SegmentKey.onTrack(segment, title.descend(SegmentKey.track(segment), down));
            for (FilePage page : index.pages().files()) {
                if (!page.sharesFiles() && page.has(lower)) {
                    files.putAll(read(title, page, patience));
                }
            }
        }
        return with(files, rungs);
    }

    /** The same index, with the files of those such pages that are at hand. */
    Rungs withKept(Rungs rungs, Predicate<FilePage> isWanted) {
        Map<String, List<Piece>> files = new HashMap<>();
        for (FilePage page : rungs.index().pages().files()) {
            byte[] packed = !page.sharesFiles() && isWanted.test(page) ? kept(page.id()) : null;
            try {
                files.putAll(packed == null ? Map.of() : FilePage.read(packed));
            } catch (IOException _) {
                // Whoever fetched it has been told.
            }
        }
        return with(files, rungs);
    }

    private static Rungs with(Map<String, List<Piece>> files, Rungs rungs) {
        if (files.isEmpty()) {
            return rungs;
        }
        TitleIndex index = rungs.index();
        files.putAll(index.files());
        return new Rungs(rungs.title(), index.with(index.playlists(), files, index.notes(), index.pages()));
    }

    /** The files of the pages that have this segment. */
    Map<String, List<Piece>> filesBeside(long segment, Title title, TitleIndex index, Patience patience)
            throws Unavailable, InterruptedException {
        Map<String, List<Piece>> files = new HashMap<>();
        for (FilePage page : index.pages().files()) {
            if (page.has(segment)) {
                files.putAll(read(title, page, patience));
            }
        }
        return files;
    }

    /**
     * {@link Contents#promisedSize} for an index with pages.
     *
     * @param pieces what has been read of the file
     */
    OptionalLong promisedSize(Title title, TitleIndex index, @Nullable List<Piece> pieces, Request request)
            throws Unavailable, InterruptedException {
        List<String> paths = index.promising().stream()
                .filter(path -> pieces == null
                        || index.playlists().getOrDefault(path, "").contains("#EXT-X-BYTERANGE"))
                .toList();
        return listings(title, index, paths, request).stream()
                .filter(one -> !one.isGap())
                .mapToLong(Contents.Listed::end)
                .max();
    }

    /** {@link Contents#isGap} for an index with pages. */
    boolean isGap(Title title, TitleIndex index, Request request) throws Unavailable, InterruptedException {
        return listings(title, index, mediaPlaylists(index), request).stream().anyMatch(Contents.Listed::isGap);
    }

    /** Where these playlists list the file that is asked for, if the index has pages of text. */
    private List<Contents.Listed> listings(Title title, TitleIndex index, List<String> paths, Request request)
            throws Unavailable, InterruptedException {
        String name = request.target().file();
        List<Contents.Listed> found = new ArrayList<>();
        for (String path : index.pages().texts().isEmpty() ? List.<String>of() : paths) {
            for (String part : parts(title, index, path, request.patience())) {
                if (Rungs.find(path, part, name) >= 0) {
                    Contents.listedIn(path, part).stream()
                            .filter(one -> one.file().equals(name))
                            .forEach(found::add);
                }
            }
        }
        return found;
    }

    private static List<String> mediaPlaylists(TitleIndex index) {
        return index.playlists().entrySet().stream()
                .filter(one -> one.getValue().contains("#EXTINF"))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** A manifest's whole text. */
    Iterable<String> parts(Title title, TitleIndex index, String path, Patience patience)
            throws Unavailable, InterruptedException {
        String head = index.playlists().getOrDefault(path, "");
        return index.pages().texts().isEmpty()
                ? List.of(head)
                : withPages(Document.of(head), title, index, patience).parts();
    }

    /** An MPD that players keep through an outage may mark a page that the index no longer lists. */
    private Document withPages(Document head, Title title, TitleIndex index, Patience patience)
            throws Unavailable, InterruptedException {
        Map<String, Piece> listed = new HashMap<>();
        index.pages().texts().forEach(page -> listed.put(page.id(), page.piece()));
        Map<String, byte[]> packed = new HashMap<>();
        for (String id : head.marks()) {
            Piece piece = listed.get(id);
            byte[] page = piece == null ? kept(id) : load(title, id, piece, patience);
            if (page != null) {
                packed.put(id, page);
            }
        }
        return head.withPages(packed);
    }

    @Nullable
    List<Piece> file(Title title, TitleIndex index, String name, @Nullable String range, Patience patience)
            throws Unavailable, InterruptedException {
        List<Piece> inHead = index.files().get(name);
        List<FilePage> likely = index.pages().files().stream()
                .filter(page -> page.names().mayInclude(name) && (inHead == null || page.sharesFiles()))
                .toList();
        if (likely.isEmpty()) {
            return inHead;
        }
        List<Piece> pieces = new ArrayList<>(Objects.requireNonNullElse(inHead, List.of()));
        for (FilePage page : inOrderOfCost(withoutOtherRanges(likely, range))) {
            if (pieces.isEmpty() || page.sharesFiles()) {
                pieces.addAll(read(title, page, patience).getOrDefault(name, List.of()));
            }
        }
        pieces.sort(Comparator.comparingLong(Piece::offset));
        return pieces.isEmpty() ? null : pieces;
    }

    /** The last stays, for the file's tag and size. A range from the end depends on that size, and gets all. */
    private static List<FilePage> withoutOtherRanges(List<FilePage> pages, @Nullable String header) {
        List<Pages.Names> ofOneFile = pages.stream()
                .map(FilePage::names)
                .filter(names -> names.first().equals(names.last()))
                .toList();

        long last = ofOneFile.stream().mapToLong(Pages.Names::to).max().orElse(0);
        ByteRange range = ByteRange.parse(header, Long.MAX_VALUE);
        return range == null || range.to() == Long.MAX_VALUE
                ? pages
                : pages.stream()
                        .filter(page ->
                                !page.names().first().equals(page.names().last())
                                        || page.names().to() == last
                                        || (page.names().from() < range.to()
                                                && page.names().to() > range.from()))
                        .toList();
    }

    /** Names that do not count up may be in any page. A player's next is in the one that it used last. */
    private synchronized List<FilePage> inOrderOfCost(List<FilePage> pages) {
        Map<String, Integer> ages = new HashMap<>();
        kept.sequencedKeySet().reversed().forEach(id -> ages.put(id, ages.size()));
        return pages.stream()
                .sorted(Comparator.comparingInt(page -> ages.getOrDefault(page.id(), Integer.MAX_VALUE)))
                .toList();
    }

    private Map<String, List<Piece>> read(Title title, FilePage page, Patience patience)
            throws Unavailable, InterruptedException {
        try {
            return FilePage.read(load(title, page.id(), page.piece(), patience));
        } catch (IOException e) {
            throw new Unavailable("a page of edition " + title.id() + " cannot be read: " + e.getMessage(), 0);
        }
    }

    private byte[] load(Title title, String id, Piece piece, Patience patience)
            throws Unavailable, InterruptedException {
        byte[] page = kept(id);
        return page != null ? page : keep(id, indexes.page(title.id(), piece, patience));
    }

    private synchronized byte @Nullable [] kept(String id) {
        return kept.get(id);
    }

    private synchronized byte[] keep(String id, byte[] page) {
        keptBytes += kept.putIfAbsent(id, page) == null ? page.length : 0;
        while (keptBytes > capacityBytes && kept.size() > 1) {
            keptBytes -= kept.pollFirstEntry().getValue().length;
        }
        return page;
    }

    private synchronized String swapHead(String name, String text) {
        String before = Objects.requireNonNullElse(heads.putLast(name, text), "");
        if (heads.size() > MOST_HEADS) {
            heads.pollFirstEntry();
        }
        return before;
    }
}
