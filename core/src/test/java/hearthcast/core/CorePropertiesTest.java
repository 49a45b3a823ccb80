package hearthcast.core;

import static hearthcast.core.Stage.SHARD_A;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Key;
import hearthcast.core.auth.Mac;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.scheduler.Shard;
import hearthcast.core.scheduler.ShardCounter;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.EnvelopeDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.agrona.concurrent.UnsafeBuffer;
import org.bouncycastle.crypto.macs.SipHash;
import org.bouncycastle.crypto.params.KeyParameter;

class CorePropertiesTest {
    @Property(seed = "1", tries = 300)
    void theMacIsSipHash(@ForAll long k0, @ForAll long k1, @ForAll byte[] message) {
        SipHash reference = new SipHash();
        reference.init(new KeyParameter(ByteBuffer.allocate(16)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(k0)
                .putLong(k1)
                .array()));
        reference.update(message, 0, message.length);
        assertThat(new Mac().use(new Key(k0, k1)).of(new UnsafeBuffer(message), message.length))
                .isEqualTo(reference.doFinal());
    }

    @Property(seed = "2", tries = 50)
    void noSecondHoldsMoreThanTheCapLessOneBurst(@ForAll long seed, @ForAll @IntRange(min = 1_000) int cap) {
        Random random = new Random(seed);
        EgressLimiter limiter = new EgressLimiter(cap, 0);
        TreeMap<Long, Long> sent = new TreeMap<>();
        for (long nowUs = 0;
                nowUs < 5_000_000;
                nowUs += 1 + random.nextInt(random.nextInt(50) == 0 ? 900_000 : 9_000)) {
            sent.put(nowUs, limiter.take(random.nextLong(cap), nowUs));
            long lastSecond = sent.tailMap(nowUs - 1_000_000).values().stream()
                    .mapToLong(Long::longValue)
                    .sum();
            assertThat(lastSecond).isLessThanOrEqualTo(cap - limiter.burstBytes());
        }
    }

    @Property(seed = "3", tries = 50)
    void aTitlesShelvesHoldEachOfItsSegmentsOnce(
            @ForAll @IntRange(max = 100_000) int id, @ForAll @IntRange(max = 700) int segments) {
        Title title = new Title(
                id,
                "t",
                List.of(new Track(2, 20, 1, segments, 1), new Track(1, 10, 1, segments, Track.NONE)),
                false,
                0,
                0);
        List<Long> all = new ArrayList<>();
        long bytes = 0;
        for (int stripe = 0; stripe < Shelf.STRIPES; stripe++) {
            int shelf = Shelf.firstOf(id) + stripe;
            Shelf.forEachSegment(shelf, title, segment -> {
                assertThat(Shelf.of(segment)).isEqualTo(shelf);
                all.add(segment);
            });
            bytes += Shelf.bytes(shelf, title);
        }
        assertThat(all).doesNotHaveDuplicates().hasSize(2 * segments);
        assertThat(bytes).isEqualTo(30L * segments);
    }

    /** An enrolled home can seal anything. Whatever it seals, the shard runs on and serves the others. */
    @Property(seed = "4", tries = 40)
    void aShardSurvivesSealedNonsense(@ForAll long seed) {
        Random random = new Random(seed);
        Stage stage = new Stage(SHARD_A);
        Shard shard = stage.shard(SHARD_A);
        stage.box(1, 2);
        Home viewer = stage.viewer(50);
        stage.runMs(21_000);
        Ending.request(viewer);
        stage.runMs(600);
        List<Stage.Datagram> honest =
                stage.sent.stream().filter(datagram -> datagram.to() == SHARD_A).toList();
        stage.box(2, 2);
        for (int round = 0; round < 2_000; round++) {
            Stage.Datagram model = honest.get(random.nextInt(honest.size()));
            stage.deliver(new Stage.Datagram(model.from(), SHARD_A, mutateAndSeal(model.bytes(), random)));
            stage.runMs(round % 10 == 0 ? 70 : 0);
        }
        assertThat(shard.counters().get(ShardCounter.DATAGRAMS_MALFORMED)).isPositive();
        stage.leases.clear();
        Ending.request(stage.viewer(51));
        stage.runMs(1_000);
        assertThat(stage.leases).anyMatch(ticket -> ticket.box() == Stage.id(2));
    }

    private static byte[] mutateAndSeal(byte[] honest, Random random) {
        byte[] bytes = honest.clone();
        UnsafeBuffer buffer = new UnsafeBuffer(bytes);
        int sealed = buffer.getShort(EnvelopeDecoder.sealedBytesEncodingOffset());
        for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
            bytes[random.nextInt(EnvelopeDecoder.BLOCK_LENGTH, sealed)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(3) - 1);
        }
        Key key = Stage.KEYS
                .credentials(Inbound.claimedHome(buffer, bytes.length))
                .key();
        buffer.putLong(sealed, new Mac().use(key).of(buffer, sealed));
        return bytes;
    }
}
