package hearthcast.box.gateway;

import hearthcast.box.gateway.GrowingSegment.Arrived;
import hearthcast.box.gateway.GrowingSegment.Progress;
import hearthcast.box.gateway.GrowingSegment.Stage;
import hearthcast.client.Fetched;
import hearthcast.client.directory.Played;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.common.io.Crc;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Sends one part, or a segment as it grows. Each part is verified before it goes out. Where parts fail, the whole segment stands in. */
final class PartAnswer {
    private static final Duration ATTEMPT = Duration.ofSeconds(2);
    private static final Duration AT_HAND = Duration.ofMillis(300);

    /**
     * @param key of the part or segment that it is from
     * @param isEntry whether a player can begin with it
     */
    private record Media(long key, byte[] bytes, Fetched.From from, boolean isEntry, boolean isLast) {}

    private final Title title;
    private final OpenTitle opened;
    private final IndexVigil vigil;
    private final EditionParts parts;
    private final PartName name;
    private final boolean isSegment;
    private final Request request;

    /** The index's name for a growing segment, on the rung that was asked for. */
    private final String file;

    private final Reply reply;
    private final Memory memory;
    private final ObjLongConsumer<GatewayCounter> counters;
    private final Played played;
    private final PartPace pace;

    /** Of a growing segment's own, without an initialisation. */
    private int sentBytes;

    PartAnswer(
            OpenTitles.Found.Parts found,
            Request request,
            Reply reply,
            Memory memory,
            ObjLongConsumer<GatewayCounter> counters,
            Played played) {
        this.played = played;
        this.request = request;
        this.reply = reply;
        this.memory = memory;
        this.counters = counters;
        title = found.title();
        opened = found.opened();
        name = found.name();
        isSegment = found.isSegment();
        file = (isSegment && name.isAuto() ? request.target().published() : request.target()).file();
        parts = opened.playback().parts();
        vigil = opened.vigil();
        pace = new PartPace(title, parts, name);
    }

    void send() throws IOException, InterruptedException, Unavailable {
        parts.onPlayed(name.track(), name.segment());
        parts.onStream(name.track(), name.isAuto());
        try (Memory.Share room = memory.take(
                SegmentKey.of(title.id(), name.track(), name.segment()),
                title.tracks().get(name.track()).segmentBytes(),
                request.patience().left())) {
            if (isSegment ? sendSegment(room) : sendPart(room)) {
                return;
            } else if (isAbandoned(vigil.anyIndex(request.patience()))) {
                // dash.js and Shaka Player take any failure for a passing one, and stand still while they try again.
                reply.noContent();
            } else {
                counters.accept(GatewayCounter.NOT_FOUND, 1);
                reply.text(HttpResponseStatus.NOT_FOUND, "the channel has no such part, or no longer has it");
            }
        }
    }

    /** Whether the channel has ended or gone on without this segment, as when its encoder died in the middle of it. */
    private boolean isAbandoned(Contents contents) {
        return isSegment && contents.hasPassedOver(file);
    }

    private boolean sendPart(Memory.Share room) throws IOException, InterruptedException, Unavailable {
        if (name.isAuto() && hasLeftRelays()) {
            parts.settleOnOwnRung(name);
        }
        Media media = hasLeftRelays() ? null : isPassedOver() ? partAtHand() : part(name, request.patience());
        media = media != null ? media : cutFromWhole(room);
        if (media == null || (name.isAuto() && !isOnKnownRung(media))) {
            return false;
        }
        byte[] body = name.isAuto() && media.isEntry ? initialized(media, room) : media.bytes;
        describe(media);
        reply.start(HttpResponseStatus.OK, body.length);
        try (Mixture.Gift gift = opened.mixture().gift(Caller.of(request), title, name.track(), rung())) {
            if (request.method().equals(HttpMethod.GET)) {
                if (body.length > media.bytes.length) {
                    gift.onBegun();
                }
                played.add(Played.Count.CACHE, body.length - media.bytes.length);
                write(body, media);
            }
            reply.finish();
            gift.onTaken();
        }
        return true;
    }

    private boolean isPassedOver() {
        return parts.isPassedOver(parts.key(Track.partsOf(name.track()), 0), name.segment());
    }

    /** A successor's numbers are far ahead, so relays have dropped the parts before, and a refusal of one looks like a shortage. */
    private @Nullable Media partAtHand() throws InterruptedException {
        try {
            return part(name, request.patience().within(AT_HAND));
        } catch (Unavailable _) {
            return null;
        }
    }

    /** Its segment is then quicker to get, and origins may have forgotten the part. */
    private boolean hasLeftRelays() {
        return parts.listed(rung(), name.segment()) != null && !parts.covers(rung(), name.segment());
    }

    /** If the box has restarted since the player had the segment's beginning, that may have been another rung's. */
    private boolean isOnKnownRung(Media media) throws Unavailable, InterruptedException {
        GrowingSegment segment = parts.followed(name);
        if (segment == null) {
            return media.isEntry;
        }
        if (media.isEntry) {
            segment.onEntered();
        }
        // Shaka Player asks for several parts at once.
        vigil.hold(request.patience(), ATTEMPT, _ -> segment.isEntered(), _ -> false);
        return segment.isEntered();
    }

    /** The one whose bytes are sent. All of a segment has to be on one. */
    private int rung() {
        GrowingSegment segment = name.isAuto() ? parts.followed(name) : null;
        return segment == null || segment.firstTrack() == Track.NONE
                ? name.track()
                : Track.segmentsOf(segment.firstTrack());
    }

    /**
     * Only the index says what a name's content is, so the answer ends once that agrees with what has been sent. Otherwise the
     * connection is dropped before the last chunk, which HTTP reads as an error. The wait costs a player nothing, since no MPD
     * names the next segment before that index either.
     */
    private boolean sendSegment(Memory.Share room) throws IOException, InterruptedException, Unavailable {
        CRC32C sent = new CRC32C();
        List<Long> keys = new ArrayList<>();
        Patience patience = request.patience();
        for (Media media = part(name, patience);
                media != null;
                media = media.isLast ? null : part(name.at(keys.size()), patience)) {
            sendChunk(media, room);
            sent.update(media.bytes);
            keys.add(media.key);
            patience = new Patience();
        }
        awaitListing(patience);
        if (areWholeFile(keys)) {
            reply.finish();
            return true;
        }
        Media whole = whole(patience, room);
        if (whole == null && !reply.isStarted()) {
            return false;
        }
        int at = sentBytes;
        if (whole == null || !beginsWith(whole.bytes, at, sent)) {
            throw new Unavailable("the segment did not go on as it began", 0);
        }
        sendChunk(
                new Media(whole.key, Arrays.copyOfRange(whole.bytes, at, whole.bytes.length), whole.from, false, true),
                room);
        reply.finish();
        return true;
    }

    /** Whether the publisher has found these very parts to be the file that was asked for. */
    private boolean areWholeFile(List<Long> keys) throws Unavailable, InterruptedException {
        Parted listed = parts.listed(rung(), name.segment());
        List<Piece> pieces = rungs().index().files().getOrDefault(file, List.of());
        return listed != null
                && pieces.size() == 1
                && pieces.getFirst().key(title.id()) == SegmentKey.of(title.id(), name.track(), name.segment())
                && keys.equals(IntStream.range(0, listed.parts().size())
                        .mapToObj(place -> parts.key(Track.partsOf(rung()), listed.firstPart() + place))
                        .toList());
    }

    private static boolean beginsWith(byte[] whole, int length, CRC32C sent) {
        CRC32C beginning = new CRC32C();
        beginning.update(whole, 0, Math.min(length, whole.length));
        return length <= whole.length && beginning.getValue() == sent.getValue();
    }

    private void sendChunk(Media media, Memory.Share room) throws IOException, InterruptedException, Unavailable {
        byte[] body = name.isAuto() && !reply.isStarted() ? initialized(media, room) : media.bytes;
        if (!reply.isStarted()) {
            describe(media);
            reply.startInChunks();
        }
        played.add(Played.Count.CACHE, body.length - media.bytes.length);
        write(body, media);
        sentBytes += media.bytes.length;
    }

    /** Waits until it is published. Null if it never will be, or cannot be had as a part. */
    private @Nullable Media part(PartName wanted, Patience patience) throws Unavailable, InterruptedException {
        if (isAbandoned(vigil.hold(
                patience, Patience.LONGEST_SILENCE, next -> isAbandoned(next) || isSettled(wanted), _ -> false))) {
            return null; // Its number is another segment's by now.
        }
        GrowingSegment segment = parts.followed(wanted);
        List<Arrived> arrived = segment == null ? List.of() : segment.progress().parts();
        if (wanted.place() < arrived.size()) {
            Arrived known = arrived.get(wanted.place());
            long key = SegmentKey.onTrack(known.key(), Track.partsOf(rung()));
            Media media = fetch(key, wanted, patience);
            return media != null && key == known.key()
                    ? new Media(key, media.bytes, FileSender.mix(media.from, known.from()), media.isEntry, media.isLast)
                    : media;
        }
        Parted listed = parts.listed(rung(), wanted.segment());
        if (listed != null && wanted.place() < listed.parts().size()) {
            long key = parts.key(Track.partsOf(rung()), listed.firstPart() + wanted.place());
            return fetch(key, wanted, patience);
        }
        if (!isSettled(wanted) && !vigil.isOver()) {
            throw Patience.exhausted();
        }
        return null;
    }

    /** Whether waiting could tell no more about it. After a restart, the index may be older than the player's playlist. */
    private boolean isSettled(PartName wanted) {
        int ahead = parts.ahead(wanted.track(), wanted.segment());
        GrowingSegment segment = ahead == 0 || wanted.isAuto() ? parts.follow(wanted) : null;
        if (segment == null) {
            return ahead < 0 || ahead > 2;
        }
        Progress progress = segment.progress();
        return wanted.place() < progress.parts().size() || progress.stage() != Stage.GROWING;
    }

    private @Nullable Media fetch(long key, PartName wanted, Patience patience)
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
                PartHeader.media(part.content()),
                part.from(),
                header.place() == 0 || header.isIndependent(),
                header.role() == PartHeader.Role.LAST);
    }

    private @Nullable Media cutFromWhole(Memory.Share room) throws Unavailable, InterruptedException {
        awaitListing(request.patience());
        Parted listed = parts.listed(rung(), name.segment());
        GrowingSegment followed = parts.followed(name);
        List<Arrived> arrived =
                followed == null ? List.of() : followed.progress().parts();
        boolean isKnown = listed != null
                ? name.place() < listed.parts().size()
                : !arrived.isEmpty() && name.place() <= arrived.size();
        Media whole = isKnown ? whole(request.patience(), room) : null;
        List<Stated> cuts = whole == null ? List.of() : listed != null ? listed.parts() : cutsOf(whole.bytes, arrived);
        if (whole == null || name.place() >= cuts.size()) {
            return null;
        }
        int from = cuts.stream().limit(name.place()).mapToInt(Stated::bytes).sum();
        Stated cut = cuts.get(name.place());
        return new Media(
                whole.key,
                Arrays.copyOfRange(whole.bytes, from, from + cut.bytes()),
                whole.from,
                from == 0 || cut.isIndependent(),
                false);
    }

    /**
     * An index does not state the parts of a segment in the middle of which another publisher took over. These are those that had
     * come, if it begins with them, and then its rest, for the part that was hinted at.
     */
    private static List<Stated> cutsOf(byte[] whole, List<Arrived> arrived) {
        List<Stated> cuts = new ArrayList<>();
        int at = 0;
        for (Arrived part : arrived) {
            if (part.bytes() > whole.length - at
                    || Crc.of(Arrays.copyOfRange(whole, at, at + part.bytes())) != part.checksum()) {
                return List.of();
            }
            cuts.add(new Stated(part.bytes(), 0, part.header().isIndependent()));
            at += part.bytes();
        }
        if (at < whole.length) {
            cuts.add(new Stated(whole.length - at, 0, false));
        }
        return cuts;
    }

    /** Null if the index has passed the segment by. */
    private @Nullable Media whole(Patience patience, Memory.Share room) throws Unavailable, InterruptedException {
        awaitListing(patience);
        if (isSegment) {
            // A publisher that has taken over may state no parts, and list the segment only in a later index.
            vigil.hold(
                    patience,
                    Patience.LONGEST_SILENCE,
                    next -> next.index().files().containsKey(file) || isAbandoned(next),
                    _ -> true);
        }
        Rungs rungs = rungs();
        boolean isAsked = isSegment && (rung() == name.track() || !rungs.lists(file));
        String own = isAsked ? file : rungs.anyNameOf(SegmentKey.of(title.id(), rung(), name.segment()));
        List<Piece> pieces = own == null ? null : rungs.index().files().get(own);
        if (pieces == null || pieces.size() != 1) {
            return null;
        }
        Fetched whole = opened.playback().fetchWhole(pieces.getFirst(), patience, room);
        return new Media(whole.segment(), whole.content(), whole.from(), true, true);
    }

    private void awaitListing(Patience patience) throws Unavailable, InterruptedException {
        Predicate<Contents> isPast = next -> parts.ahead(name.track(), name.segment()) != 0 || isAbandoned(next);
        if (!isPast.test(vigil.hold(patience, Patience.LONGEST_SILENCE, isPast, _ -> true)) && !vigil.isOver()) {
            throw Patience.exhausted();
        }
    }

    /** An automatic stream's rung may change wherever a player can begin. Browsers drop what follows an initialisation anywhere else. */
    private byte[] initialized(Media media, Memory.Share room) throws Unavailable, InterruptedException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        Rungs rungs = rungs();
        long segment = SegmentKey.of(title.id(), rung(), name.segment());
        String near = rungs.anyNameOf(segment);
        near = near != null ? near : rungs.anyNameOf(SegmentKey.withSequence(segment, name.segment() - 1));
        String inMpd = Contents.initializationOf(file, rung());
        List<Piece> pieces = inMpd != null
                ? rungs.index().files().get(inMpd)
                : near == null ? null : rungs.initialization(rung(), near);
        if (pieces == null) {
            throw new Unavailable("the index does not list the part's initialisation", 0);
        }
        for (Piece piece : pieces) {
            body.writeBytes(opened.playback().initialization(piece, request, room));
        }
        body.writeBytes(media.bytes);
        return body.toByteArray();
    }

    private Rungs rungs() throws Unavailable, InterruptedException {
        return new Rungs(title, vigil.anyIndex(request.patience()).index());
    }

    private void describe(Media media) {
        counters.accept(GatewayCounter.valueOf("FROM_" + media.from), 1);
        counters.accept(GatewayCounter.STEERED_DOWN, pace.isShort() ? 1 : 0);
        pace.advise(reply);
        reply.headers()
                .set("Content-Type", ContentTypes.of(request.target().path()))
                .set(Gateway.SOURCE_HEADER, media.from.name().toLowerCase(Locale.ROOT));
    }

    private void write(byte[] body, Media media) throws IOException, InterruptedException {
        parts.onSent(media.key, media.bytes.length, played);
        counters.accept(GatewayCounter.BYTES_SENT, body.length);
        pace.write(body, reply);
    }
}
