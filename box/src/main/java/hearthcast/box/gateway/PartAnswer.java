package hearthcast.box.gateway;

import hearthcast.box.gateway.PartFinder.Media;
import hearthcast.client.directory.Played;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TrackParts.Parted;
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
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Sends one part, or a segment as it grows. Each part is verified before it goes out. Where parts fail, the whole segment stands in. */
final class PartAnswer {
    /** Shaka Player asks for several parts at once, and the first may come last. */
    private static final Duration FIRST_PART_WAIT = Duration.ofSeconds(2);

    private final OpenTitles.Found.Parts found;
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
        this.found = found;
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
        if (parts.areStated(name.track()) && parts.ahead(name.track(), name.segment()) <= PartFinder.MOST_AHEAD) {
            parts.onPlayed(name.track(), name.segment());
            parts.onStream(name.track(), name.isAuto());
        }
        try (Memory.Share room = memory.take(
                SegmentKey.of(title.id(), name.track(), name.segment()),
                title.tracks().get(name.track()).segmentBytes(),
                request.patience().left())) {
            PartFinder finder = new PartFinder(found, room, this::isAbandoned);
            if (isSegment) {
                sendSegment(finder, room);
            } else {
                sendPart(finder, room);
            }
        }
    }

    /** Whether the channel has ended or gone on without this segment, as when its encoder died in the middle of it. */
    private boolean isAbandoned(Contents contents) {
        return isSegment && contents.hasPassedOver(file);
    }

    private void sendPart(PartFinder finder, Memory.Share room) throws IOException, InterruptedException, Unavailable {
        Patience patience = request.patience();
        Media media = finder.find(patience);
        if (media != null && name.isAuto() && settledRung(media) != media.rung()) {
            media = finder.find(patience);
        }
        if (media == null) {
            if (!finder.isAbsent(patience)) {
                throw refusal("neither the part nor its place in a segment is published");
            }
            counters.accept(GatewayCounter.NOT_FOUND, 1);
            reply.text(HttpResponseStatus.NOT_FOUND, "the channel has no such part, or no longer has its segment");
            return;
        }
        byte[] body = name.isAuto() && media.isEntry() ? initialized(media, finder, room) : media.bytes();
        describe(media);
        reply.start(HttpResponseStatus.OK, body.length);
        try (Mixture.Gift gift = opened.mixture().gift(Caller.of(request), title, name.track(), media.rung())) {
            if (request.method().equals(HttpMethod.GET)) {
                if (body.length > media.bytes().length) {
                    gift.onBegun();
                }
                played.add(Played.Count.CACHE, body.length - media.bytes().length);
                write(body, media);
            }
            reply.finish();
            gift.onTaken();
        }
    }

    private int settledRung(Media media) throws Unavailable, InterruptedException {
        IntSupplier rung = () -> parts.settle(name, media.rung(), media.isEntry());
        vigil.hold(request.patience(), FIRST_PART_WAIT, _ -> rung.getAsInt() != Track.NONE, _ -> false);
        if (rung.getAsInt() == Track.NONE) {
            throw refusal("the segment began before this gateway did, perhaps on another rung");
        }
        return rung.getAsInt();
    }

    /** For a player with little in hand, which is better off trying something else at once. */
    private Unavailable refusal(String why) {
        request.patience().forgoRounds();
        return new Unavailable(why, 0);
    }

    /**
     * Only the index says what a name's content is, so the answer ends once that agrees with what has been sent. Otherwise the
     * connection is dropped before the last chunk, which HTTP reads as an error. The wait costs a player nothing, since no MPD
     * names the next segment before that index either.
     */
    private void sendSegment(PartFinder finder, Memory.Share room)
            throws IOException, InterruptedException, Unavailable {
        CRC32C sent = new CRC32C();
        List<Long> keys = new ArrayList<>();
        Patience patience = request.patience();
        int rung = name.track();
        for (Media media = finder.byNumber(name, patience);
                media != null;
                media = media.isLast() ? null : finder.byNumber(name.at(keys.size()), patience)) {
            rung = keys.isEmpty() ? media.rung() : rung;
            sendChunk(media, finder, room);
            sent.update(media.bytes());
            keys.add(media.key());
            patience = new Patience();
        }
        // A publisher that has taken over may state no parts, and list the segment only in a later index.
        Contents contents = vigil.hold(patience, Patience.LONGEST_SILENCE, next -> !next.awaits(file), _ -> true);
        Lookup lookup = finder.lookup(patience);
        List<Piece> pieces = lookup.file(file);
        OpenTitles.Found.File inherited =
                pieces == null && reply.isStarted() && rung == name.track() && vigil.isSuperseded()
                        ? Objects.requireNonNull(found.heir()).find()
                        : null;
        if (inherited != null) {
            sendRest(finder.whole(inherited.playback(), inherited.pieces(), rung, new Patience()), sent, finder, room);
            reply.finish();
            return;
        } else if (pieces == null && !reply.isStarted() && isAbandoned(contents)) {
            reply.noContent();
            return;
        } else if (pieces == null) {
            throw vigil.isSuperseded() ? refusal("another edition goes on with the segment") : Patience.exhausted();
        }
        boolean isOwn = pieces.size() == 1 && pieces.getFirst().key(title.id()) == finder.key(name.track());
        if (!isOwn || !areWhole(keys, rung)) {
            Piece lower = isOwn && rung != name.track() ? lookup.piece(finder.key(rung)) : null;
            sendRest(
                    finder.whole(opened.playback(), lower == null ? pieces : List.of(lower), rung, patience),
                    sent,
                    finder,
                    room);
        }
        reply.finish();
    }

    private void sendRest(Media whole, CRC32C sent, PartFinder finder, Memory.Share room)
            throws IOException, InterruptedException, Unavailable {
        if (!beginsWith(whole.bytes(), sentBytes, sent)) {
            throw new Unavailable("the segment did not go on as it began", 0);
        }
        byte[] rest = Arrays.copyOfRange(whole.bytes(), sentBytes, whole.bytes().length);
        sendChunk(new Media(whole.key(), whole.rung(), rest, whole.from(), false, true), finder, room);
    }

    /** Whether the publisher has found these very parts to be the segment. */
    private boolean areWhole(List<Long> keys, int rung) {
        Parted listed = parts.listed(rung, name.segment());
        return listed != null
                && keys.equals(IntStream.range(0, listed.parts().size())
                        .mapToObj(place -> parts.key(Track.partsOf(rung), listed.firstPart() + place))
                        .toList());
    }

    private static boolean beginsWith(byte[] whole, int length, CRC32C sent) {
        CRC32C beginning = new CRC32C();
        beginning.update(whole, 0, Math.min(length, whole.length));
        return length <= whole.length && beginning.getValue() == sent.getValue();
    }

    private void sendChunk(Media media, PartFinder finder, Memory.Share room)
            throws IOException, InterruptedException, Unavailable {
        byte[] body = name.isAuto() && !reply.isStarted() ? initialized(media, finder, room) : media.bytes();
        if (!reply.isStarted()) {
            describe(media);
            reply.startInChunks();
        }
        played.add(Played.Count.CACHE, body.length - media.bytes().length);
        write(body, media);
        sentBytes += media.bytes().length;
    }

    /** An automatic stream's rung may change wherever a player can begin. Browsers drop what follows an initialisation anywhere else. */
    private byte[] initialized(Media media, PartFinder finder, Memory.Share room)
            throws Unavailable, InterruptedException {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        for (Piece piece : finder.map(media.rung(), file, request.patience())) {
            body.writeBytes(opened.playback().initialization(piece, request, room));
        }
        body.writeBytes(media.bytes());
        return body.toByteArray();
    }

    private void describe(Media media) {
        counters.accept(GatewayCounter.valueOf("FROM_" + media.from()), 1);
        counters.accept(GatewayCounter.STEERED_DOWN, pace.isShort() ? 1 : 0);
        pace.advise(reply);
        reply.headers()
                .set("Content-Type", ContentTypes.of(request.target().path()))
                .set(Gateway.SOURCE_HEADER, media.from().name().toLowerCase(Locale.ROOT));
    }

    private void write(byte[] body, Media media) throws IOException, InterruptedException {
        parts.onSent(media.key(), media.bytes().length, played);
        counters.accept(GatewayCounter.BYTES_SENT, body.length);
        pace.write(body, reply);
    }
}
