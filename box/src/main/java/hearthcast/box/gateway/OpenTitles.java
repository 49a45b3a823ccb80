package hearthcast.box.gateway;

import hearthcast.box.gateway.NumberingFile.Audience;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.hls.Piece;
import hearthcast.client.hls.TitleIndex;
import hearthcast.client.hls.TrackLayout;
import hearthcast.client.hls.Uris;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Refusal;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a URL names, in the indexes of the few editions that were played last. Thread-safe; calls block. */
final class OpenTitles {
    private static final int MAX_OPEN = 8;
    private static final int LOOK_UPS = 2;
    private static final int REVOKED_RETRY_MS = 60_000;

    /** A channel's editions are looked for among so many ids after a player's first, and before the newest. Ids can leap. */
    private static final int NEAR_IDS = 4096;

    /** No title has it, so looking it up waits for a server's word. */
    private static final String NO_NAME = "";

    private static final Pattern ID = Pattern.compile("[0-9]{1,7}");

    /** Holds nothing else of the index, which may be dropped while the answer is under way. */
    sealed interface Found {
        /** A playlist or MPD, and the query for the URIs in it. */
        record Text(Document document, String query) implements Found {}

        record File(Playback playback, String contentType, List<Piece> pieces, boolean isLive) implements Found {}

        record Redirect(String location) implements Found {}

        record Nothing(String why) implements Found {}
    }

    private final SegmentFetcher fetcher;
    private final Segments segments;
    private final Memory memory;
    private final NumberingFile numberings;
    private final long capacityBytes;
    private final SequencedMap<Integer, OpenTitle> open = new LinkedHashMap<>();
    private final Object unpacking = new Object();

    /**
     * @param memory for segments on their way
     * @param capacityBytes for all the indexes
     */
    OpenTitles(SegmentFetcher fetcher, Memory memory, long capacityBytes, NumberingFile numberings) {
        this.fetcher = fetcher;
        this.segments = new Segments(fetcher);
        this.memory = memory;
        this.numberings = numberings;
        this.capacityBytes = capacityBytes;
    }

    Found find(Title title, Request request) throws Unavailable, InterruptedException {
        if (isRevoked()) {
            throw Unavailable.of(new RefusedException(Refusal.REVOKED, REVOKED_RETRY_MS));
        }
        Target target = request.target();
        OpenTitle opened = open(title);
        opened.numbering().onAsked(System.nanoTime());
        Contents contents = opened.knownIndex();
        if (contents == null || !holds(contents.index().files().get(target.file()), request)) {
            Document listed = contents == null ? null : contents.document(target.path());
            contents = opened.currentIndex(request.patience(), listed != null && !listed.isXml());
            trim();
        }
        Document document = contents.document(target.path());
        List<Piece> pieces = contents.index().files().get(target.file());
        if (document != null) {
            boolean stays = !target.since().isEmpty() && isLeftBehind(title);
            Numbering.Shown shown = title.live()
                            && !document.listsPlaylists()
                            && target.edition().isEmpty()
                    ? numbered(opened.numbering(), title, contents, request, stays)
                    : new Numbering.Shown(document, title.id());
            // A live stream that is published anew goes on in the new edition, which its players have to follow.
            boolean isOnAir = title.live()
                    && document.listsPlaylists()
                    && !contents.index().hasEnded();
            String edition = (isOnAir ? Target.SINCE : TrackLayout.EDITION_PARAMETER) + "=" + shown.edition();
            String between = target.token().isEmpty() ? "" : "&";
            return new Found.Text(shown.document(), target.token() + between + edition);
        }
        if (pieces != null) {
            return new Found.File(opened.playback(), ContentTypes.of(target.path()), pieces, title.live());
        }
        if (target.path().isEmpty()) {
            String entry = "/"
                    + Uris.encodePath(target.title() + "/" + contents.index().entry());
            return new Found.Redirect(target.query().isEmpty() ? entry : Uris.withQuery(entry, target.query()));
        }
        opened.requireNewest();
        return new Found.Nothing("the title has no such file");
    }

    /** The channel may have gone on in a new edition while the box was restarting. */
    private Numbering.Shown numbered(
            Numbering numbering, Title title, Contents contents, Request request, boolean stays)
            throws Unavailable, InterruptedException {
        String path = request.target().path();
        int unseen = numbering.unseenEdition(contents, path);
        Title earlier =
                unseen >= 0 && unseen < contents.edition() ? fetcher.catalog().title(unseen) : null;
        if (earlier != null && earlier.name().equals(request.target().title())) {
            try {
                numbering.resume(
                        open(earlier).currentIndex(request.patience().within(OpenTitle.INDEX_DEADLINE), false), path);
            } catch (Unavailable _) {
                // A channel that plays matters more than one whose numbers go on.
            }
        }
        String since = request.target().since();
        if (ID.matcher(since).matches()) {
            // Those who had the last programme may have left before its end. If not, they are kept there.
            int last = numbering.followedEdition();
            if (last >= 0
                    && last < Math.min(title.id(), Integer.parseInt(since))
                    && followed(last, title, request.patience()).id() < title.id()) {
                numbering.onEndedUnseen(last);
            }
        } else {
            numbering.onAskedWithoutSince(contents, path);
        }
        return stays ? numbering.showReplaced(contents, path) : numbering.show(contents, path);
    }

    boolean isRevoked() {
        return fetcher.isRevoked();
    }

    /** Whether players must keep off the fallback, or a storm would melt it. */
    boolean isOverloaded() {
        return segments.isOverloaded();
    }

    void onRefused(Unavailable cause) {
        segments.onRefused(cause);
    }

    /** Whether an edition that was found is still published. */
    boolean isListed(Title title) {
        return fetcher.catalog().title(title.id()) != null;
    }

    /** A file's size, if the index that is at hand has it, or else -1. Fetches nothing. */
    long knownSize(Title title, Target target) {
        List<Piece> pieces = knownFile(title, target.file());
        return pieces == null ? -1 : FileSender.size(pieces);
    }

    /** Whether a live name is known to have had more than one content. Elsewhere it leads to the latest. */
    boolean isReused(Title title, Target target) {
        return !target.version().isEmpty() || knownFile(title, TrackLayout.versioned(target.path(), "1")) != null;
    }

    private synchronized @Nullable List<Piece> knownFile(Title title, String file) {
        OpenTitle opened = open.get(title.id());
        Contents contents = opened == null ? null : opened.knownIndex();
        return contents == null ? null : contents.index().files().get(file);
    }

    @Nullable
    Title title(Target target, Patience patience) throws Unavailable, InterruptedException {
        if (target.edition().isEmpty()) {
            Title newest = target.title().isEmpty() ? null : named(target.title(), patience);
            return newest != null && ID.matcher(target.since()).matches()
                    ? followed(Integer.parseInt(target.since()), newest, patience)
                    : newest;
        }
        if (!ID.matcher(target.edition()).matches()) {
            return null;
        }
        int id = Integer.parseInt(target.edition());
        if (fetcher.catalog().title(id) == null) {
            Title newest = named(target.title(), patience);
            if (newest != null && newest.id() < id) {
                if (System.nanoTime() - patience.startNs() > HomeDirectory.FIND_TIMEOUT.toNanos()) {
                    throw Patience.exhausted();
                }
                named(NO_NAME, patience); // This home's catalogue may be older than the player's playlist.
            }
        }
        Title title = fetcher.catalog().title(id);
        return title != null && title.name().equals(target.title()) ? title : null;
    }

    /** A live player follows its channel from edition to edition, but not past an end, nor back to one that came late. */
    private Title followed(int since, Title newest, Patience patience) throws Unavailable, InterruptedException {
        Audience audience = new Audience(newest.name(), since);
        Catalog catalog = fetcher.catalog();
        int from = numberings.advance(audience, since);
        Title last = newest;
        for (int id = from;
                id < newest.id();
                id = id - since < NEAR_IDS ? id + 1 : Math.max(id + 1, newest.id() - NEAR_IDS)) {
            Title edition = catalog.title(id);
            if (edition != null && edition.name().equals(newest.name())) {
                numberings.advance(audience, id);
                if (!edition.live() || hasEnded(edition, newest, patience)) {
                    last = edition;
                    break;
                }
            }
        }
        Title found = firstEnded(from, last);
        numberings.advance(audience, found.id());
        return found;
    }

    private boolean hasEnded(Title replaced, Title newest, Patience patience) throws Unavailable, InterruptedException {
        OpenTitle opened = open(replaced);
        // After a takeover the old index may be out of reach, and the channel has to play on.
        opened.learnEnd(patience, !newest.live());
        return opened.hasEnded();
    }

    private synchronized Title firstEnded(int from, Title newest) {
        return open.entrySet().stream()
                .filter(one -> one.getKey() >= from && one.getKey() < newest.id())
                .filter(one -> one.getValue().name().equals(newest.name())
                        && one.getValue().hasEnded())
                .flatMap(one -> Stream.ofNullable(fetcher.catalog().title(one.getKey())))
                .min(Comparator.comparingInt(Title::id))
                .orElse(newest);
    }

    private boolean isLeftBehind(Title title) {
        Title newest = fetcher.findTitle(title.name());
        return newest != null && newest.id() != title.id();
    }

    /** A poll gives up on a silent scheduler later than one look-up does, and then tries the next. */
    private @Nullable Title named(String name, Patience patience) throws Unavailable {
        for (int attempt = 1; ; attempt++) {
            try {
                return fetcher.lookUpTitle(name);
            } catch (RefusedException cannotTell) {
                if (attempt == LOOK_UPS || patience.remaining().compareTo(HomeDirectory.FIND_TIMEOUT) < 0) {
                    throw Unavailable.of(cannotTell);
                }
            }
        }
    }

    /** Whether a known file, which may be growing, already has the first byte that is asked for. */
    private static boolean holds(@Nullable List<Piece> pieces, Request request) {
        if (pieces == null) {
            return false;
        }
        ByteRange range = ByteRange.parse(request.header("Range"), FileSender.size(pieces));
        return range == null || range.length() > 0;
    }

    private synchronized OpenTitle open(Title title) {
        OpenTitle found = open.get(title.id());
        if (found == null) {
            Numbering numbering = open.values().stream()
                    .filter(other -> other.name().equals(title.name()))
                    .map(OpenTitle::numbering)
                    .findAny()
                    .orElseGet(() -> new Numbering(
                            id -> fetcher.catalog().title(id) != null,
                            numberings.get(title.name()),
                            shifts -> numberings.put(title.name(), shifts),
                            System.nanoTime()));
            found = new OpenTitle(
                    title,
                    fetcher,
                    this::load,
                    new Playback(title.id(), fetcher, segments),
                    numbering,
                    System::nanoTime);
        }
        open.putLast(title.id(), found);
        trim();
        return found;
    }

    private synchronized void trim() {
        while (open.size() > MAX_OPEN
                || open.values().stream().mapToLong(OpenTitle::heapBytes).sum() > capacityBytes) {
            open.pollFirstEntry();
        }
    }

    private Contents load(long segment, Patience patience, boolean startup) throws Unavailable, InterruptedException {
        Track track = fetcher.catalog().track(segment);
        try (Memory.Share room = memory.take(segment, track == null ? 0 : track.segmentBytes(), patience.left())) {
            return unpack(
                    segment,
                    segments.fetch(segment, OpenTitle.INDEX_DEADLINE, patience, startup, room, () -> {})
                            .content());
        } catch (IOException e) {
            throw new Unavailable(
                    "the index of edition " + SegmentKey.title(segment) + " cannot be read: " + e.getMessage(), 0);
        }
    }

    /** One at a time, since an index is many times larger unpacked. */
    private Contents unpack(long segment, byte[] packed) throws IOException {
        synchronized (unpacking) {
            long heapBytes = TitleIndex.heapBytes(packed, capacityBytes);
            if (heapBytes > capacityBytes) {
                throw new IOException("it lists more segments than this box has memory for");
            }
            return new Contents(segment, TitleIndex.fromBytes(packed), heapBytes);
        }
    }
}
