package hearthcast.server.health;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.health.Subject;
import hearthcast.client.health.Subject.Service;
import hearthcast.client.health.Word;
import hearthcast.protocol.Address;
import hearthcast.server.health.Voices.Voice;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class VoicesTest {
    private long nowMs;
    private final Voices voices = new Voices(7, () -> nowMs);

    @Test
    void aLargeFleetFillsAFixedSampleAndNearlyAllOfItIsTurnedAwayUnread() {
        int homes = 300_000;
        IntStream.range(0, homes).forEach(home -> voices.hear(home, inNetwork(home / 50), Collections.nCopies(99, 1L)));

        assertThat(voices.recent())
                .hasSize(Voices.MOST_NETWORKS * Voices.MOST_HOMES_OF_NETWORK)
                .allMatch(voice -> voice.words().size() == Word.MOST);
        assertThat(IntStream.range(0, homes).filter(home -> voices.wants(inNetwork(home / 50))))
                .hasSize(Voices.MOST_NETWORKS * 50);
    }

    @Test
    void networksThatFallSilentMakeRoom() {
        IntStream.range(0, 10_000).forEach(home -> voices.hear(home, inNetwork(home), List.of(1L)));
        nowMs += 36_000;
        assertThat(voices.recent()).isEmpty();

        IntStream.range(0, 100).forEach(home -> voices.hear(home, inNetwork(20_000 + home), List.of(1L)));
        nowMs += 1_000;

        assertThat(voices.recent()).hasSize(100).allMatch(voice -> voice.atMs() == -1_000);
    }

    @Test
    void oneSubscribersAddressesAreOneNetwork() {
        for (int n = 1; n < 10; n++) {
            voices.hear(n, Address.of(0xc6336400 + n, n), List.of(1L));
            voices.hear(100 + n, Address.of(0x2001_0db8_0001_0000L + 256L * n, n, n), List.of(1L));
        }

        assertThat(voices.recent().stream().map(Voice::network).distinct()).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"PLAY", "ORIGIN", "LEDGER", "ENROLMENT"})
    void idleBoxesLeaveRoomForWhatTheyDoNotSpeakOf(Service service) {
        IntStream.range(0, 100).forEach(box -> voices.hear(box, inNetwork(1), of(Service.SHARD, Service.DIRECTORY)));

        voices.hear(100, inNetwork(1), of(Service.SHARD, service));

        assertThat(voices.recent()).extracting(Voice::home).contains(100L);
    }

    @Test
    void homesThatChangeTheirWordsKeepNoOldOnesAndGainNoRoom() {
        Random random = new Random(1);
        Map<Long, List<Long>> latest = new HashMap<>();
        for (int turn = 0; turn < 5_000; turn++) {
            long home = random.nextInt(1_000);
            latest.put(home, of(Service.values()[random.nextInt(Service.values().length)]));
            voices.hear(home, inNetwork(1), latest.get(home));
        }

        assertThat(voices.recent())
                .hasSizeBetween(Voices.MOST_HOMES_OF_NETWORK, 5 * Voices.MOST_HOMES_OF_NETWORK)
                .allMatch(voice -> voice.words().equals(latest.get(voice.home())));
    }

    private static List<Long> of(Service... services) {
        return Stream.of(services)
                .map(service -> new Word(new Subject(service, 0), Word.Outcome.SERVED, 0).pack())
                .toList();
    }

    private static long inNetwork(int network) {
        return Address.of(network << 8 | 1, 7_000);
    }
}
