package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.EgressLimiter;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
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

    @Property(seed = "3", tries = 50)
    void aKeysHalvesAreTheMacsOfItsWordsUnderTwoTags(@ForAll long k0, @ForAll long k1, @ForAll long seal) {
        Mac mac = new Mac().use(new Key(k0, k1));
        LongUnaryOperator half = tag -> mac.of(
                new UnsafeBuffer(ByteBuffer.allocate(16)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putLong(tag)
                        .putLong(seal)
                        .array()),
                16);
        assertThat(mac.secret(seal)).isEqualTo(new Key(half.applyAsLong(-9), half.applyAsLong(-10)));
    }

    @Property(seed = "2", tries = 50)
    void noSecondHoldsMoreThanTheCapLessOneBurst(@ForAll long seed, @ForAll @IntRange(min = 1_000) int cap) {
        Random random = new Random(seed);
        checkSeconds(new EgressLimiter(cap, 0), cap, random);
        int small = 1_000 + cap % 300_000;
        checkSeconds(new EgressLimiter(small, () -> small, 64, 0), small, random);
    }

    private static void checkSeconds(EgressLimiter limiter, int cap, Random random) {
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
}
