package hearthcast.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.wire.ServerLink;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Test;

class RollCallTest {
    private static final Key KEY = new Key(11, 13);

    private final Counters<ShardCounter> counters = new Counters<>(ShardCounter.class);
    private final Roster roster = new Roster(1);
    private final ServerLink link = new ServerLink(new Silence(), () -> new Keyring(Map.of(0, KEY), 0, Set.of()));
    private final Porters porters = new Porters(link, roster, new SplittableRandom(1), counters);
    private final RollCall rollCall = new RollCall(
            roster,
            new Registry(link, roster, porters, Tuning.DEFAULT, counters, KEY),
            counters,
            Collections::emptyIterator);

    @Test
    void aCallThatWasAnsweredBeginsNoRestThatNothingWouldEnd() {
        Member box = roster.add(HomeId.of(0, 0, 1));
        rollCall.onComplaint(box, 1_000_000);
        beat(box, 1_010_000);
        rollCall.onComplaint(box, 1_200_000);
        rollCall.onTick(100_000, 1, false, 1_300_000);
        rollCall.onTick(200_000, 1, true, 1_500_000);
        rollCall.onTick(200_000, 1, false, 9_000_000);
        beat(box, 10_000_000);
        assertThat(box.doubted).isFalse();
    }

    private void beat(Member box, long atUs) {
        box.heardUs = atUs;
        RollCall.onHeard(box);
        rollCall.onBeat(box, atUs);
    }

    private static final class Silence implements Env {
        @Override
        public long nowUs() {
            return 0;
        }

        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public void send(long address, DirectBuffer datagram, int length) {}

        @Override
        public void wakeAt(long atUs) {}

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(1);
        }
    }
}
