package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Arrived;
import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.Fetched;
import hearthcast.client.index.PartRecord;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bytes that a part's name means, for one request. While its segment grows, the index says where its parts' numbers
 * begin, and their headers say the rest. Afterwards its {@link PartRecord} has their numbers, and where to cut them from the
 * segment. Calls block.
 */
final class PartFinder {
    /** A player may ask for so many segments after the one that is growing. */
    static final int MOST_AHEAD = 2;

    /**
     * @param key of the part or segment that it is from
     * @param isEntry whether a player can begin with it
     */
    record Media(long key, int rung, byte[] bytes, Fetched.From from, boolean isEntry, boolean isLast) {}

    private final Title title;
    private final OpenTitle opened;
    private final PageReader pages;
    private final IndexVigil vigil;
    private final EditionParts parts;
    private final PartName name;
    private final Memory.Share room;

    /** Whether an index shows that there is no more to wait for. */
    private final Predicate<Contents> isAbandoned;

    PartFinder(OpenTitles.Found.Parts found, Memory.Share room, Predicate<Contents> isAbandoned) {
        this.room = room;
        this.isAbandoned = isAbandoned;
        title = found.title();
        opened = found.opened();
        pages = found.pages();
        name = found.name();
        vigil = opened.vigil();
        parts = opened.playback().parts();
    }

    /** Null if it cannot be had. One that relays have dropped is quicker to cut, and origins may have forgotten it too. */
    @Nullable
    Media find(Patience patience) throws Unavailable, InterruptedException {
        Media media = parts.isNear(name) ? null : cut(patience);
        media = media != null || name.rest() != null ? media : byNumber(name, patience);
        if (media == null) {
            awaitListing(patience);
            media = cut(patience);
        }
        return media;
    }

    /** Whether the index proves that no gateway can have listed it, or that its segment has left the window. */
    boolean isAbsent(Patience patience) throws Unavailable, InterruptedException {
        Contents contents = vigil.anyIndex(patience);
        int ahead = contents.after(key(name.track()), title.id());
        if (parts.record(name.track(), name.segment()) == null) {
            Lookup lookup = lookup(patience);
            return ahead < 0
                    ? lookup.piece(key(name.track())) == null && lookup.piece(before(name.track())) == null
                    : ahead > 1 && contents.index().hasEnded();
        }
        // A rung's parts may have been listed by the lowest one's.
        return IntStream.of(name.track(), title.lowest(name.track()))
                .mapToObj(track -> parts.record(track, name.segment()))
                .allMatch(record -> record != null && name.place() >= record.count());
    }

    /** Waits until it is published. Null if it never will be, or cannot be had as a part. */
    @Nullable
    Media byNumber(PartName wanted, Patience patience) throws Unavailable, InterruptedException {
        if (isAbandoned.test(vigil.hold(
                patience, Patience.LONGEST_SILENCE, next -> isAbandoned.test(next) || isSettled(wanted), _ -> false))) {
            return null; // Its number is another segment's by now.
        }
        int rung = parts.rung(wanted);
        GrowingSegment segment = parts.followed(wanted);
        List<Arrived> arrived = segment == null ? List.of() : segment.progress().parts();
        if (wanted.place() < arrived.size()) {
            Arrived known = arrived.get(wanted.place());
            long key = SegmentKey.onTrack(known.key(), Track.partsOf(rung));
            return fetch(key, wanted, key == known.key() ? known.from() : Fetched.From.CACHE, patience);
        }
        PartRecord record = parts.record(rung, wanted.segment());
        if (record != null && wanted.place() < record.count()) {
            long key = parts.key(Track.partsOf(rung), record.parted().firstPart() + wanted.place());
            return fetch(key, wanted, Fetched.From.CACHE, patience);
        }
        if (!isSettled(wanted) && !vigil.isOver()) {
            throw Patience.exhausted();
        }
        return null;
    }

    /** Whether waiting could tell no more about it. */
    private boolean isSettled(PartName wanted) {
        int ahead = parts.ahead(wanted.track(), wanted.segment());
        boolean isChosenNow = wanted.isAuto() && parts.covers(wanted.track(), wanted.segment());
        GrowingSegment segment = ahead == 0 || isChosenNow ? parts.follow(wanted) : null;
        if (segment == null) {
            return ahead < 0 || ahead > MOST_AHEAD;
        }
        Progress progress = segment.progress();
        return wanted.place() < progress.parts().size() || progress.stage() != Stage.GROWING;
    }

    /** @param earlier where it came from as it was followed */
    private @Nullable Media fetch(long key, PartName wanted, Fetched.From earlier, Patience patience)
            throws Unavailable, InterruptedException {
        Fetched part = parts.fetch(key, wanted.segment(), patience);
        opened.playback().requireOwnEdition();
        PartHeader header = part == null ? null : PartHeader.of(part.content());
        if (part == null
                || header == null
                || header.segment() != wanted.segment()
                || header.place() != wanted.place()
                || part.content().length == PartHeader.BYTES) {
            return null;
        }
        return new Media(
                key,
                Track.segmentsOf(SegmentKey.track(key)),
                PartHeader.media(part.content()),
                FileSender.mix(part.from(), earlier),
                header.place() == 0 || header.isIndependent(),
                header.role() == PartHeader.Role.LAST);
    }

    /**
     * From its segment, or from what was listed in place of one that was never finished. The place after a segment's last part
     * was hinted at, and means its rest.
     */
    private @Nullable Media cut(Patience patience) throws Unavailable, InterruptedException {
        int rung = parts.rung(name);
        PartRecord record = parts.record(rung, name.segment());
        GrowingSegment followed = parts.followed(name);
        // After a takeover, the record may come an index later than its segment.
        record = record != null || followed == null ? record : followed.record();
        if (record == null || record.count() == 0 || name.place() > record.count() - (record.isWhole() ? 1 : 0)) {
            return null;
        }
        Lookup lookup = lookup(patience);
        Media whole = null;
        for (List<Piece> file : lookup.filesOf(key(rung), record)) {
            whole = whole != null && record.begins(whole.bytes)
                    ? whole
                    : whole(opened.playback(), file, rung, patience);
        }
        int from = record.offset(name.place());
        if (whole == null || !record.begins(whole.bytes) || from == whole.bytes.length) {
            return null;
        }
        Rest rest = name.rest();
        if (rest != null) {
            byte[] share = rest.of(Arrays.copyOfRange(whole.bytes, from, whole.bytes.length));
            return new Media(whole.key, rung, share, whole.from, false, false);
        }
        Stated part = name.place() < record.count()
                ? record.parted().parts().get(name.place())
                : new Stated(whole.bytes.length - from, 0, false);
        byte[] bytes = Arrays.copyOfRange(whole.bytes, from, from + part.bytes());
        return new Media(whole.key, rung, bytes, whole.from, from == 0 || part.isIndependent(), false);
    }

    /** @param playback of the edition that lists the file */
    Media whole(Playback playback, List<Piece> file, int rung, Patience patience)
            throws Unavailable, InterruptedException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Fetched.From from = Fetched.From.CACHE;
        for (Piece piece : file) {
            Fetched fetched = playback.fetchWhole(piece, patience, room);
            bytes.writeBytes(fetched.content());
            from = FileSender.mix(from, fetched.from());
        }
        return new Media(playback.key(file.getFirst()), rung, bytes.toByteArray(), from, true, true);
    }

    private void awaitListing(Patience patience) throws Unavailable, InterruptedException {
        Predicate<Contents> isPast = next -> next.after(key(parts.rung(name)), title.id()) <= 0;
        if (!isPast.test(vigil.hold(patience, Patience.LONGEST_SILENCE, isPast, _ -> true)) && !vigil.isOver()) {
            throw Patience.exhausted();
        }
    }

    /**
     * Only a segment that plainly continues the one before has parts. So they have that one's map, even if the encoder's next run
     * has taken their segment's number.
     */
    List<Piece> map(int rung, String asked, Patience patience) throws Unavailable, InterruptedException {
        Lookup lookup = lookup(patience);
        List<Piece> map = parts.listed(rung, name.segment()) == null ? null : lookup.mapOf(key(rung), asked);
        map = map != null ? map : lookup.mapOf(before(rung), asked);
        if (map == null) {
            throw new Unavailable("the index does not tell the part's initialisation", 0);
        }
        return map;
    }

    Lookup lookup(Patience patience) throws Unavailable, InterruptedException {
        return new Lookup(pages, new Rungs(title, vigil.anyIndex(patience).index()), patience);
    }

    /** Its segment's, on this rung. */
    long key(int rung) {
        return SegmentKey.of(title.id(), rung, name.segment());
    }

    private long before(int rung) {
        return SegmentKey.of(title.id(), rung, Math.max(0, name.segment() - 1));
    }
}
