package hearthcast.core;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.ScriptedTransport.Scripted;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Homes play 4 Mbps with no boxes, from origins whose shares of the cap each fit about one of them. */
class SmallSharesTest {
    private static final int SEGMENTS = 30;
    private static final int STEPS_PER_S = 100;

    private final Stage stage = new Stage(Stage.SHARD_A);
    private final List<Scripted> queued = new ArrayList<>();
    private final Ending ending = new Ending();
    private long carriedBytes;

    SmallSharesTest() {
        stage.catalog = Stage.film(SEGMENTS);
        stage.transport.script = queued::add;
        stage.shard(Stage.SHARD_A);
    }

    @Test
    void homesThatMeetAtOneOriginUseTheOthers() {
        IntStream.of(50, 60, 70, 80).forEach(firstHome -> new SmallSharesTest().fourHomesPlayAll(firstHome));
    }

    private void fourHomesPlayAll(int firstHome) {
        origins(6, 650_000);
        play(firstHome, 4);

        assertThat(ending.ends).hasSize(4 * SEGMENTS).containsOnly("PLAYED");
    }

    @Test
    void severalOriginsSendASegmentThatIsTooMuchForOne() {
        origins(6, 300_000);
        play(50, 1);

        assertThat(ending.ends).hasSize(SEGMENTS).containsOnly("PLAYED");
    }

    @Test
    void noneIsSentToAnOriginThatShardsCannotHear() {
        List<Long> lost = playWithoutTwoOrigins();

        assertThat(stage.transport.transfers).isNotEmpty().noneMatch(bid -> lost.contains(bid.address));
    }

    @Test
    void theOthersThenServeEveryRequest() {
        playWithoutTwoOrigins();

        assertThat(ending.ends).hasSize(3 * SEGMENTS).containsOnly("PLAYED");
    }

    private List<Long> playWithoutTwoOrigins() {
        List<Long> lost = origins(6, 650_000).subList(4, 6);
        lost.forEach(stage::stop);
        stage.transport.silentOrigins.addAll(lost);
        stage.runMs(2_000);
        play(50, 3);
        return lost;
    }

    @Test
    void whenAllAreFullBidsDoNotGrowWithTheirNumber() {
        origins(12, 650_000);
        play(50, 48);

        assertThat(stage.transport.transfers).hasSizeLessThan(20 * ending.ends.size());
    }

    @ParameterizedTest
    @ValueSource(ints = {300_000, 540_000, 580_000, 700_000})
    void aHomeOnAThinLineDoesNoWorseForHavingAChoice(int lineBytesPerS) {
        SmallSharesTest alone = new SmallSharesTest();
        alone.playOverLine(1, lineBytesPerS);
        playOverLine(6, lineBytesPerS);
        assertThat(played()).isGreaterThanOrEqualTo(alone.played());
        assertThat(carriedBytes).isLessThanOrEqualTo(alone.carriedBytes * 101 / 100);
    }

    @ParameterizedTest
    @ValueSource(ints = {560_000, 600_000, 640_000})
    void norDoesItWhenSharesAreSmallToo(int lineBytesPerS) {
        stage.origins(6, 650_000);
        shareLine(lineBytesPerS);
        stage.runMs(2_000);
        play(50, 1);

        assertThat(played()).isEqualTo(SEGMENTS);
        assertThat(carriedBytes).isLessThan(SEGMENTS * 2_020_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_000, 3_000, 4_000})
    void aSegmentThatJustFitsTheLineIsNotAskedForTwice(int deadlineMs) {
        stage.origins(3, 100_000_000);
        shareLine(400_000);
        stage.runMs(2_000);
        Home home = stage.viewer(50);
        for (int sequence = 0; sequence < 8; sequence++) {
            home.request(Stage.SEGMENT + sequence, deadlineMs * 1_000, false, true, ending);
            stage.runMs(deadlineMs);
            home.request(Stage.SEGMENT + sequence, (6_000 - deadlineMs) * 1_000, false, true, ending);
            stage.runMs(6_000 - deadlineMs);
        }

        assertThat(played()).isEqualTo(8);
        assertThat(stage.transport.transfers).hasSize(16);
    }

    private int played() {
        return Collections.frequency(ending.ends, "PLAYED");
    }

    private void playOverLine(int origins, int bytesPerS) {
        stage.origins(origins, 100_000_000);
        shareLine(bytesPerS);
        stage.runMs(2_000);
        play(50, 1);
    }

    private void shareLine(int bytesPerS) {
        queued.removeIf(transfer -> !transfer.isHonoured());
        List<Scripted> open = List.copyOf(queued);
        open.forEach(transfer -> transfer.receive(bytesPerS / STEPS_PER_S / open.size()));
        carriedBytes += open.isEmpty() ? 0 : bytesPerS / STEPS_PER_S;
        stage.after(1_000_000 / STEPS_PER_S, () -> shareLine(bytesPerS));
    }

    private List<Long> origins(int count, int shareBytesPerS) {
        List<Long> addresses = stage.origins(count, shareBytesPerS);
        addresses.forEach(address -> sendInTurn(address, shareBytesPerS * 39 / 40));
        stage.runMs(2_000);
        return addresses;
    }

    private void sendInTurn(long address, int bytesPerS) {
        queued.removeIf(transfer -> !transfer.isHonoured());
        queued.stream()
                .filter(transfer -> transfer.address == address)
                .findFirst()
                .ifPresent(transfer -> transfer.receive(bytesPerS / STEPS_PER_S));
        stage.after(1_000_000 / STEPS_PER_S, () -> sendInTurn(address, bytesPerS));
    }

    private void play(int firstHome, int count) {
        List<Home> homes = IntStream.range(firstHome, firstHome + count)
                .mapToObj(stage::viewer)
                .toList();
        for (int sequence = 0; sequence < SEGMENTS; sequence++) {
            for (Home home : homes) {
                home.request(Stage.SEGMENT + sequence, 4_000_000, false, true, ending);
                stage.runMs(4_000 / count);
            }
        }
        stage.runMs(4_000);
    }
}
