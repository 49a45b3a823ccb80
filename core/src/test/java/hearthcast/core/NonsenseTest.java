package hearthcast.core;

import static hearthcast.core.Stage.LIVE;
import static hearthcast.core.Stage.SEGMENT;
import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.Puppet.Granted;
import hearthcast.core.ScriptedTransport.Scripted;
import hearthcast.core.Stage.Datagram;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.Origin;
import hearthcast.core.origin.OriginCounter;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.message.BeatDecoder;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.message.EnvelopeDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.message.JoinEncoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.PollDecoder;
import hearthcast.protocol.message.PublishedDecoder;
import hearthcast.protocol.message.PunchDecoder;
import hearthcast.protocol.message.ReportDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.StockDecoder;
import hearthcast.protocol.message.StockEncoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.Sizes;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/**
 * An enrolled home can seal anything, for a server or under a grant's key. Whatever it seals, the cores run on and serve the
 * others.
 */
class NonsenseTest {
    private static final long[] EXTREMES = {
        0, -1, 1, Long.MIN_VALUE, Long.MAX_VALUE, Integer.MIN_VALUE, Integer.MAX_VALUE, 0x7fc00000, 0x7f800000
    };

    private static final int ROUNDS = 2_000;

    private Random random;
    private Stage stage;
    private Shard shard;
    private Origin origin;

    @Property(seed = "4", tries = 40)
    void serversSurviveSealedNonsense(@ForAll long seed) {
        begin(seed);
        for (long segment : new long[] {SEGMENT, Stage.LIVE + 5}) {
            Ending.request(stage.viewer(50), segment);
            stage.runMs(600);
        }
        stage.runMs(5_000);
        Puppet puppet = new Puppet(stage, 52);
        puppet.review(puppet.grant(SEGMENT), Outcome.SILENT, 1e6f);
        Map<Integer, List<Datagram>> honest = stage.sent.stream()
                .filter(datagram -> datagram.to() == SHARD_A && datagram.from() != Stage.ORIGIN)
                .collect(Collectors.groupingBy(Datagram::type, TreeMap::new, Collectors.toList()));
        assertThat(honest.keySet())
                .contains(
                        HelloDecoder.TEMPLATE_ID,
                        JoinDecoder.TEMPLATE_ID,
                        BeatDecoder.TEMPLATE_ID,
                        StockDecoder.TEMPLATE_ID,
                        AskDecoder.TEMPLATE_ID,
                        ReportDecoder.TEMPLATE_ID);
        assertThat(honest.get(BeatDecoder.TEMPLATE_ID))
                .anyMatch(beat -> beat.read(new BeatDecoder()).copies().count() > 0);
        stage.box(2, 2);
        babble(honest.values(), (model, _) -> model.bytes());
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isPositive();
        assertThat(origin.counters().get(OriginCounter.DATAGRAMS_REFUSED)).isPositive();
        playedBy(51);

        // Now they come from many homes, whose grants are as good as anyone's until they end.
        babble(honest.values(), this::freshened);
        stage.runMs(70_000);
        assertThat(playedBy(53)).isEqualTo(SEGMENT);
    }

    @Property(seed = "6", tries = 40)
    void aBoxSurvivesAHoldersNonsense(@ForAll long seed) {
        begin(seed);
        stage.transport.script = Scripted::flow;
        Puppet holder = new Puppet(stage, 50);
        List<Granted> grants = List.of(holder.meet(SEGMENT), holder.meet(LIVE + 5));
        stage.lost = datagram -> datagram.from() == Stage.address(50);
        for (int round = 0; round < ROUNDS; round++) {
            Granted granted = any(grants);
            holder.greet(granted, _ -> {});
            Datagram model = stage.sent.getLast();
            stage.deliver(new Datagram(model.from(), model.to(), mutateAndSeal(model.bytes(), granted.key)));
            bidNonsense(
                    holder,
                    granted.key,
                    granted.token,
                    holder.ticket(granted, granted.grant.segment() + random.nextInt(8), Rank.of(round % 6), 0));
            stage.runMs(round % 10 == 0 ? 70 : 0);
        }
        stage.runMs(5_000);
        assertThat(playedBy(51)).isEqualTo(SEGMENT);
    }

    @Property(seed = "9", tries = 20)
    void anOriginSurvivesAHoldersNonsense(@ForAll long seed) {
        begin(seed);
        stage.stop(Stage.address(1));
        List<Puppet> holders = List.of(new Puppet(stage, 50), new Puppet(stage, 1));
        for (int round = 0; round < ROUNDS; round++) {
            Puppet holder = any(holders);
            long segment = (round / 100 % 2 == 0 ? SEGMENT : LIVE) + random.nextInt(8);
            if (round % 100 == 0) {
                holders.forEach(each -> each.list(
                        segment, ask -> ask.flags().forCopy(each.link.me().id() == Stage.id(1))));
            }
            bidNonsense(holder, holder.passKey, 0, holder.centralTicket(segment, Rank.of(round % 6), 0));
            stage.runMs(round % 10 == 0 ? 20 : 0);
        }
        assertThat(origin.counters().get(OriginCounter.UPLOADS)).isPositive();
        stage.runMs(5_000);
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(51));
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
    }

    @Property(seed = "7", tries = 40)
    void aViewerSurvivesABoxsNonsenseAndEndsEveryRequestInTime(@ForAll long seed) {
        begin(seed);
        Home viewer = stage.viewer(50);
        stage.lost = datagram -> {
            boolean isLie = (datagram.type() == HaveDecoder.TEMPLATE_ID || datagram.type() == PunchDecoder.TEMPLATE_ID)
                    && datagram.from() == Stage.address(1);
            for (int copy = 0; isLie && copy < 2 && stage.sent.size() < 20_000; copy++) {
                Datagram lie =
                        new Datagram(datagram.from(), datagram.to(), mutateAndSeal(datagram.bytes(), keyOf(datagram)));
                stage.after(random.nextInt(4_000, 300_000), () -> stage.deliver(lie));
            }
            return isLie;
        };
        for (int sequence = 0; sequence < 30; sequence++) {
            origin.onPublished(LIVE + 5 + sequence / 4);
            Ending ending = Ending.request(viewer, sequence % 2 == 0 ? SEGMENT + sequence : LIVE + 5 + sequence / 4);
            stage.after(4_000_000, () -> assertThat(ending.ends).hasSize(1));
            stage.runMs(1_000);
        }
        stage.stop(Stage.address(1));
        stage.box(2, 2);
        stage.runMs(13_000);
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(viewer, SEGMENT + 32);
        stage.runMs(4_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        stage.runMs(30_000);
        Ending later = Ending.request(viewer, SEGMENT + 33);
        stage.runMs(4_000);
        assertThat(later.played).isEqualTo(SEGMENT + 33);
    }

    /** What servers tell homes is sealed too, and a stranger can only repeat it, cut it short or spoil it. */
    @Property(seed = "8", tries = 20)
    void aHomeRefusesWhateverIsNotSealedForItAndShrugsOffRepeats(@ForAll long seed) {
        begin(seed);
        stage.transport.script = Scripted::flow;
        Home viewer = stage.viewer(50);
        Ending.request(viewer);
        stage.runMs(2_000);
        List<Datagram> honest = List.copyOf(stage.sent);
        List<Ticket> leases = List.copyOf(stage.leases);
        for (int round = 0; round < ROUNDS; round++) {
            Datagram model = any(honest);
            byte[] spoilt = mutateAndSeal(model.bytes(), Key.ZERO);
            byte[] cut = Arrays.copyOf(spoilt, random.nextBoolean() ? spoilt.length : random.nextInt(spoilt.length));
            stage.deliver(new Datagram(model.from(), Stage.address(random.nextBoolean() ? 1 : 50), cut));
            stage.deliver(new Datagram(model.from(), Stage.address(random.nextBoolean() ? 1 : 50), model.bytes()));
            stage.runMs(round % 10 == 0 ? 20 : 0);
        }
        assertThat(viewer.counters().get(HomeCounter.DATAGRAMS_REFUSED)).isGreaterThan(ROUNDS / 3);
        assertThat(stage.leases).isEqualTo(leases);
        Ending ending = Ending.request(viewer, SEGMENT + 1);
        stage.runMs(4_000);
        assertThat(ending.played).isEqualTo(SEGMENT + 1);
        assertThat(stage.leases.getLast().box()).isEqualTo(Stage.id(1));
    }

    /** A home can seal what only a server should say, but only in its own name. */
    @Property(seed = "10", tries = 20)
    void noCoreHeedsAServersMessageThatAHomeHasSealed(@ForAll long seed) {
        begin(seed);
        stage.transport.script = Scripted::flow;
        Ending.request(stage.viewer(50), LIVE + 5);
        stage.runMs(4_000);
        Map<Integer, List<Datagram>> honest = stage.sent.stream()
                .filter(datagram -> datagram.from() == SHARD_A || datagram.from() == Stage.ORIGIN)
                .collect(Collectors.groupingBy(Datagram::type, TreeMap::new, Collectors.toList()));
        assertThat(honest.keySet())
                .contains(
                        AnswerDecoder.TEMPLATE_ID,
                        NoticeDecoder.TEMPLATE_ID,
                        OrderDecoder.TEMPLATE_ID,
                        PollDecoder.TEMPLATE_ID,
                        CapacityDecoder.TEMPLATE_ID,
                        PublishedDecoder.TEMPLATE_ID);
        stage.sent.clear();
        for (int round = 0; round < ROUNDS; round++) {
            Datagram model = any(any(List.copyOf(honest.values())));
            UnsafeBuffer bytes = new UnsafeBuffer(model.bytes().clone());
            bytes.putLong(
                    EnvelopeDecoder.homeEncodingOffset(),
                    round % 2 == 0 ? Stage.id(60) : Inbound.claimedHome(bytes, bytes.capacity()));
            stage.deliver(new Datagram(
                    model.from(),
                    model.to(),
                    mutateAndSeal(
                            bytes.byteArray(),
                            Stage.KEYS.credentials(Stage.id(60)).key())));
        }
        assertThat(stage.sent)
                .allMatch(reply ->
                        Inbound.claimedHome(new UnsafeBuffer(reply.bytes()), reply.bytes().length) == Stage.id(60));
        assertThat(playedBy(51)).isEqualTo(SEGMENT);
    }

    @Test
    void aHomeRunsOnAfterAFaultyServersMalformedAnswer() {
        begin(11);
        assertThat(playedBy(50)).isEqualTo(SEGMENT);
        Datagram answer = stage.sent.stream()
                .filter(sent -> sent.type() == AnswerDecoder.TEMPLATE_ID && sent.to() == Stage.address(50))
                .findFirst()
                .orElseThrow();

        stage.deliver(cut(answer, Outbound.OVERHEAD_BYTES));
        stage.runMs(1_000);
        assertThat(playedBy(51)).isEqualTo(SEGMENT);
    }

    @Test
    void norDoesAListOfSharesThatIsCutShortStopIt() {
        Stage small = new Stage(SHARD_A);
        small.transport.script = Scripted::flow;
        small.shard(SHARD_A);
        small.origins(3, 2_000_000);
        small.runMs(2_000);
        small.lost = datagram -> datagram.type() == AnswerDecoder.TEMPLATE_ID;
        Ending ending = Ending.request(small.viewer(50));
        small.runMs(100);
        Datagram answer = small.sent(AnswerDecoder.TEMPLATE_ID).getFirst();
        small.lost = _ -> false;

        small.deliver(cut(answer, answer.bytes().length - 1));
        small.runMs(4_000);

        assertThat(ending.ends).containsExactly("PLAYED");
    }

    /** Sealed afresh for home 50. */
    private static Datagram cut(Datagram answer, int length) {
        UnsafeBuffer cut = new UnsafeBuffer(Arrays.copyOf(answer.bytes(), length));
        int sealed = cut.capacity() - Long.BYTES;
        cut.putShort(EnvelopeDecoder.sealedBytesEncodingOffset(), (short) sealed);
        cut.putLong(
                sealed,
                new Mac().use(Stage.KEYS.credentials(Stage.id(50)).key()).of(cut, sealed));
        return new Datagram(answer.from(), answer.to(), cut.byteArray());
    }

    /** Each spoilt copy arrives just before the true one, so it is not dismissed as a repeat. */
    @Property(seed = "12", tries = 60)
    void everyCoreSurvivesAFaultyServersNonsense(@ForAll long seed) {
        begin(seed);
        stage.transport.script = transfer -> {
            if (transfer.segmentBytes() >= Chunks.COUNT) {
                transfer.flow();
            }
        };
        int[] lies = {0};
        stage.lost = datagram -> {
            if ((datagram.from() == SHARD_A || datagram.from() == Stage.ORIGIN) && lies[0]++ < ROUNDS) {
                long home = Inbound.claimedHome(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length);
                byte[] lie = mutateAndSeal(
                        datagram.bytes(), Stage.KEYS.credentials(home).key());
                stage.after(1, () -> stage.deliver(new Datagram(datagram.from(), datagram.to(), lie)));
            }
            return false;
        };
        stage.box(2, new Offer(2, 4 * Stage.UPLINK_BYTES_PER_S, 1L << 40), new MemoryCache());
        Home viewer = stage.viewer(50);
        for (int sequence = 0; sequence < 30; sequence++) {
            origin.onPublished(LIVE + 5 + sequence / 4);
            Ending ending = Ending.request(viewer, sequence % 2 == 0 ? SEGMENT + sequence : LIVE + 5 + sequence / 4);
            stage.after(4_000_000, () -> assertThat(ending.ends).hasSize(1));
            stage.runMs(1_000);
        }
        stage.runMs(5_000);
        assertThat(viewer.counters().get(HomeCounter.DATAGRAMS_REFUSED)).isPositive();
    }

    private void babble(Collection<List<Datagram>> byType, BiFunction<Datagram, Integer, byte[]> prepare) {
        for (int round = 0; round < ROUNDS; round++) {
            Datagram model = any(any(List.copyOf(byType)));
            byte[] bytes = prepare.apply(model, round);
            long home = Inbound.claimedHome(new UnsafeBuffer(bytes), bytes.length);
            byte[] nonsense = mutateAndSeal(bytes, Stage.KEYS.credentials(home).key());
            stage.deliver(new Datagram(model.from(), round % 8 == 0 ? Stage.ORIGIN : SHARD_A, nonsense));
            stage.runMs(round % 10 == 0 ? 70 : 0);
        }
    }

    /** Alters the ticket, and then signs it properly. */
    private void bidNonsense(Puppet holder, Key key, long token, Ticket honest) {
        byte[] bytes = honest.toBytes();
        mutate(bytes, Long.BYTES, bytes.length - Long.BYTES);
        Ticket altered = Ticket.fromBytes(bytes);
        Ticket ticket = altered.signed(altered.plea(), holder.link.mac(key), token);
        int first = random.nextBoolean() ? 0 : random.nextInt(-1, 34);
        Source.Upload upload =
                stage.open(ticket, first, random.nextBoolean() ? Chunks.COUNT : random.nextInt(-1, 34), () -> {});
        if (upload != null && random.nextBoolean()) {
            int proven = random.nextBoolean() ? 1_000 : (int) EXTREMES[random.nextInt(EXTREMES.length)];
            long proof = random.nextLong();
            upload.end(new Proof(proven, proof, (int) EXTREMES[Math.floorMod(proof, EXTREMES.length)], proof));
        }
    }

    /** A new viewer has a lease on a box within a second, and plays. */
    private long playedBy(int viewer) {
        stage.transport.script = Scripted::flow;
        Ending ending = Ending.request(stage.viewer(viewer));
        stage.runMs(1_000);
        assertThat(stage.leases).anyMatch(ticket -> !ticket.isCentral() && ticket.holder() == Stage.id(viewer));
        stage.runMs(3_000);
        assertThat(ending.ends).containsExactly("PLAYED");
        return ending.played;
    }

    private void begin(long seed) {
        random = new Random(seed);
        stage = new Stage(SHARD_A);
        stage.catalog = Stage.catalog(
                new Track(4_000, Stage.SEGMENT_BYTES, 4_000, 40, 1), new Track(400, 200_000, 4_000, 40, Track.NONE));
        shard = stage.shard(SHARD_A);
        origin = stage.origin(1_000_000);
        stage.routers.add(Router.RESTRICTED, 1);
        stage.box(1, new Offer(2, 4 * Stage.UPLINK_BYTES_PER_S, 1L << 40), MemoryCache.full(stage.catalog));
        stage.runMs(11_000);
        origin.onPublished(Stage.LIVE + 5);
        stage.runMs(100);
    }

    /** With a new number, term or sequence, so that the shard does not dismiss it unread. */
    private byte[] freshened(Datagram model, int round) {
        UnsafeBuffer buffer = new UnsafeBuffer(model.bytes().clone());
        int body = Outbound.OVERHEAD_BYTES - Long.BYTES;
        if (model.type() == AskDecoder.TEMPLATE_ID) {
            buffer.putLong(EnvelopeDecoder.homeEncodingOffset(), Stage.id(100 + round));
        } else if (model.type() == StockDecoder.TEMPLATE_ID) {
            new StockEncoder().wrap(buffer, body).sequence(1_000 + round);
        } else if (model.type() == JoinDecoder.TEMPLATE_ID && round > ROUNDS / 2) {
            stage.link(1)
                    .sendPadded(
                            SHARD_A,
                            stage.link(1)
                                    .begin(new HelloEncoder())
                                    .clockUs(0)
                                    .server(0)
                                    .aside((short) 0),
                            Sizes.HELLO_BYTES);
            stage.runMs(5);
            WelcomeDecoder welcome = stage.sent.reversed().stream()
                    .filter(sent -> sent.type() == WelcomeDecoder.TEMPLATE_ID
                            && sent.from() == SHARD_A
                            && sent.to() == model.from())
                    .findFirst()
                    .orElseThrow()
                    .read(new WelcomeDecoder());
            new JoinEncoder()
                    .wrap(buffer, body)
                    .term(round)
                    .stampUs(welcome.stampUs())
                    .cookie(welcome.cookie());
        }
        return buffer.byteArray();
    }

    /** The key of the grant that a punch or a have is about. */
    private Key keyOf(Datagram datagram) {
        int number = datagram.read(new PunchDecoder()).grant();
        return stage.sent.reversed().stream()
                .filter(sent -> sent.type() == NoticeDecoder.TEMPLATE_ID)
                .map(sent -> sent.read(new NoticeDecoder()))
                .filter(notice -> notice.permit().number() == number)
                .map(notice ->
                        stage.link(1).mac().grantKey(Fields.grant(Stage.id(1), notice.holder(), notice.permit())))
                .findFirst()
                .orElseThrow();
    }

    private <T> T any(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private byte[] mutateAndSeal(byte[] honest, Key key) {
        byte[] bytes = honest.clone();
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        int sealed = buffer.getShort(EnvelopeDecoder.sealedBytesEncodingOffset());
        mutate(bytes, EnvelopeDecoder.BLOCK_LENGTH, sealed);
        buffer.putLong(sealed, new Mac().use(key).of(buffer, sealed));
        return bytes;
    }

    private void mutate(byte[] bytes, int from, int until) {
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
            int at = random.nextInt(from, until);
            long extreme = EXTREMES[random.nextInt(EXTREMES.length)];
            switch (random.nextInt(6)) {
                case 0 -> buffer.putInt(at, (int) extreme);
                case 1 -> buffer.putLong(at, extreme);
                default -> bytes[at] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(3) - 1);
            }
        }
    }
}
