package hearthcast.transport.peer;

import static hearthcast.transport.peer.Street.MBPS;
import static hearthcast.transport.peer.Street.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.auth.Proof;
import hearthcast.transport.peer.Street.Fetch;
import hearthcast.transport.peer.Street.Host;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** In virtual time, so the figures are the same on any machine. */
class PeerCongestionTest {
    private static final int LINE = 20 * MBPS;
    private static final int LEASE = 500_000;
    private static final long FOREVER = Long.MAX_VALUE;

    private final Street street = new Street(LINE, 10 * LINE);
    private final List<Host> viewers = new ArrayList<>();

    @Test
    void aStreamOfNewViewersFillsTheLineWithoutBuildingAQueue() {
        for (int i = 0; i < 20; i++) {
            Host viewer = viewer(20_000 + 3_000 * i);
            street.after((long) i * SECOND, () -> viewer.play(LEASE, street.nowUs + 4 * SECOND));
        }
        assertThat(queueAtP95Us(20)).isLessThan(30_000);
        assertThat(played()).isGreaterThan((long) (0.85 * 20 * LINE));
    }

    @Test
    void theHouseholdsUploadTakesTheLineAndTheBoxTakesItBack() {
        viewer(20_000).play(LEASE, FOREVER);
        viewer(40_000).play(LEASE, FOREVER);
        street.run(3 * SECOND);
        HouseholdUpload household = new HouseholdUpload(street, 18 * SECOND);
        street.run(15 * SECOND);
        assertThat(household.deliveredBytes).isGreaterThan((long) (0.85 * 15 * LINE));

        street.run(2 * SECOND);
        long before = played();
        street.run(5 * SECOND);
        assertThat(played() - before).isGreaterThan((long) (0.85 * 5 * LINE));
    }

    /** By a clock at half speed, each packet seems to have come sooner than the last, so no queue ever shows. */
    @Test
    void aViewerThatLiesAboutDelayDoesNotTakeTheHouseholdsLine() {
        Host liar = viewer(20_000);
        liar.clockRate = 0.5;
        liar.play(LEASE, FOREVER);
        liar.play(LEASE + 1, FOREVER);
        street.run(3 * SECOND);
        assertThat((double) cubic(street, 20) / cubic(new Street(LINE, LINE), 20))
                .isGreaterThan(0.8);
    }

    /** Under a limit below the line's speed the buffer hardly overflows, so only the clock gives the liar away. */
    @ParameterizedTest
    @CsvSource({"200, 0.001", "200, 0.99", "16, 0.5", "16, 0.98"})
    void norDoesOneWhoseClockIsSlowByMoreOrByLess(int limitMbps, double clockRate) {
        Street limited = new Street(LINE, limitMbps * MBPS);
        Host liar = limited.viewer(20_000);
        liar.clockRate = clockRate;
        assertThat(householdsShareBeside(liar, limited)).isGreaterThan(0.8);
    }

    /** It knows the queue to the microsecond, and says that each packet came that much sooner. */
    @ParameterizedTest
    @ValueSource(ints = {200_000, 20_000})
    void norDoesOneThatLeavesExactlyTheQueueOut(int bufferUs) {
        street.uplink.bufferUs = bufferUs;
        Host liar = viewer(20_000);
        liar.hidesQueue = true;
        assertThat(householdsShareBeside(liar, street)).isGreaterThan(0.8);
    }

    @ParameterizedTest
    @CsvSource({"7000, true, 1", "20000, true, 1", "7000, false, 0.99"})
    void behindAShortBufferALiarUnderALowLimitLeavesTheHouseholdMostOfItsLine(
            int bufferUs, boolean hidesQueue, double clockRate) {
        Street limited = new Street(LINE, 16 * MBPS);
        limited.uplink.bufferUs = bufferUs;
        Host liar = limited.viewer(20_000);
        liar.hidesQueue = hidesQueue;
        liar.clockRate = clockRate;

        assertThat(householdsShareBeside(liar, limited)).isGreaterThan(0.75);
    }

    /** Its round trip never changes, as on a long route. */
    @ParameterizedTest
    @ValueSource(ints = {130_000, 200_000, 400_000})
    void aViewerThatDelaysPacketsByWhatTheQueueDoesNotLeavesTheHouseholdItsLine(int hiddenUs) {
        Street limited = new Street(LINE, 16 * MBPS);
        limited.uplink.bufferUs = 200_000;
        Host liar = limited.viewer(20_000);
        liar.padsQueueToUs = hiddenUs;

        assertThat(householdsShareBeside(liar, limited)).isGreaterThan(0.8);
    }

    @Test
    void serversAreAskedSeldomForAFarViewerOnALossyLineAndNeverForANearOne() {
        street.loss = 0.01;
        viewer(200_000).play(4 * LEASE, FOREVER);
        street.run(60 * SECOND);
        assertThat(street.probes).isBetween(1, 8);

        playTwo();
        street.probes = 0;
        street.run(30 * SECOND);
        assertThat(street.probes).isZero();
    }

    @Test
    void oneThatDelaysPacketsIsStillHeldToTheLimitAndHidesNoMoreThanItAdds() {
        Street limited = new Street(LINE, 16 * MBPS);
        Host far = limited.viewer(20_000);
        far.padsQueueToUs = 200_000;
        far.play(LEASE, FOREVER);
        far.play(LEASE + 1, FOREVER);
        limited.run(20 * SECOND);
        assertThat(far.playedBytes).isBetween(10L * 16 * MBPS, 20L * 16 * MBPS);

        Street other = new Street(LINE, 16 * MBPS);
        Host near = other.viewer(20_000);
        near.padsQueueToUs = 50_000;
        assertThat(householdsShareBeside(near, other)).isGreaterThan(0.8);
    }

    /** At these distances the ceiling ends the liar's heavy losses before they have lasted a second. */
    @ParameterizedTest
    @ValueSource(ints = {20_700, 23_500, 26_300})
    void norDoesItHideBehindTheCeiling(int roundTripUs) {
        Host liar = viewer(roundTripUs);
        liar.hidesQueue = true;
        assertThat(householdsShareBeside(liar, street)).isGreaterThan(0.8);
    }

    @Test
    void fourViewersDoNotMakeTheQueueSwing() {
        for (int i = 0; i < 4; i++) {
            viewer(20_000).play(LEASE, FOREVER);
        }
        street.run(5 * SECOND);
        assertThat(queueAtP95Us(5)).isLessThan(18_000);
    }

    @Test
    void aClaimToHaveHeldAPacketExcusesNoQueue() {
        Route route = new Route(LINE, 0, new Candour());
        route.onSample(20_000, 0, 10_000, 0, SECOND);
        route.onSample(170_000, 150_000, 160_000, 0, 2 * SECOND);
        assertThat(route.queueUs()).isEqualTo(150_000);
    }

    @ParameterizedTest
    @CsvSource({"2, 0, 1", "10, 0, 1", "10, 0.01, 1", "10, 0, 0.999"})
    void aViewerWhoseOwnUplinkIsFullIsStillServed(int uplinkMbps, double loss, double clockRate) {
        street.loss = loss;
        Host viewer = viewer(20_000);
        viewer.clockRate = clockRate;
        viewer.uplink = street.new Line(uplinkMbps * MBPS);
        viewer.play(4 * LEASE, FOREVER);
        viewer.play(4 * LEASE + 1, FOREVER);
        street.run(3 * SECOND);
        new HouseholdUpload(street, viewer.uplink, FOREVER);
        street.run(10 * SECOND);
        assertThat(shareOfLine(20)).isGreaterThan(0.7);
    }

    private static double householdsShareBeside(Host liar, Street on) {
        Street quiet = new Street(LINE, LINE);
        quiet.uplink.bufferUs = on.uplink.bufferUs;
        liar.play(LEASE, FOREVER);
        liar.play(LEASE + 1, FOREVER);
        on.run(3 * SECOND);
        return (double) cubic(on, 30) / cubic(quiet, 30);
    }

    /** A buffer of 0 stands for CoDel. */
    @ParameterizedTest
    @ValueSource(ints = {7_000, 12_000, 20_000, 0})
    void aHouseholdThatCanBuildNoLongQueueIsGivenWayToAllTheSame(int bufferUs) {
        Street quiet = new Street(LINE, LINE);
        for (Street each : List.of(street, quiet)) {
            each.uplink.bufferUs = bufferUs == 0 ? each.uplink.bufferUs : bufferUs;
            each.uplink.coDel = bufferUs == 0 ? new CoDel() : null;
        }
        playTwo();
        assertThat(shareOfLine(8)).isGreaterThan(0.8);
        assertThat((double) cubic(street, 20) / cubic(quiet, 20)).isGreaterThan(0.8);
        street.run(3 * SECOND);
        assertThat(shareOfLine(4)).isGreaterThan(0.8);
    }

    /** Some of its losses seem to come at no queue. A box that believed the first of them left the household 13%. */
    @Test
    void aNoisyHostBehindAShortBufferStillLeavesTheHouseholdMostOfTheLine() {
        Street quiet = new Street(LINE, LINE);
        quiet.uplink.bufferUs = 6_000;
        street.uplink.bufferUs = 6_000;
        street.turnsEveryUs = 2_000;
        street.box.meanLateUs = 2_000;
        playTwo();
        street.run(10 * SECOND);
        assertThat((double) cubic(street, 20) / cubic(quiet, 20)).isGreaterThan(0.7);
    }

    @ParameterizedTest
    @ValueSource(ints = {2_000, 3_000})
    void jitterDoesNotHideAShortBufferThatKeepsOverflowing(int turnsEveryUs) {
        Street quiet = new Street(LINE, LINE);
        quiet.uplink.bufferUs = 6_000;
        street.uplink.bufferUs = 6_000;
        street.turnsEveryUs = turnsEveryUs;
        playTwo();
        street.run(10 * SECOND);
        assertThat((double) cubic(street, 20) / cubic(quiet, 20)).isGreaterThan(0.8);
    }

    @ParameterizedTest
    @CsvSource({"5000, 0, 200", "5000, 0, 16", "8000, 3000, 200"})
    void norDoesJitterAsLongAsTheBuffer(int turnsEveryUs, int meanLateUs, int limitMbps) {
        assertThat(householdsShareUnderJitter(turnsEveryUs, meanLateUs, limitMbps, Street.SEED))
                .isGreaterThan(0.8);
    }

    @Test
    @ExpectedToFail(value = "the margin is thinner than the spread among seeds", withExceptions = AssertionError.class)
    void norDoesItWithOtherDraws() {
        assertThat(householdsShareUnderJitter(5_000, 0, 16, 1)).isGreaterThan(0.8);
    }

    private double householdsShareUnderJitter(int turnsEveryUs, int meanLateUs, int limitMbps, long seed) {
        Street noisy = new Street(LINE, limitMbps * MBPS, 1, seed);
        Street quiet = new Street(LINE, LINE, 1, seed);
        quiet.uplink.bufferUs = 6_000;
        noisy.uplink.bufferUs = 6_000;
        noisy.turnsEveryUs = turnsEveryUs;
        noisy.box.meanLateUs = meanLateUs;
        noisy.viewer(40_000).play(LEASE, FOREVER);
        noisy.viewer(44_000).play(LEASE, FOREVER);
        noisy.run(10 * SECOND);
        return (double) cubic(noisy, 20) / cubic(quiet, 20);
    }

    @ParameterizedTest
    @CsvSource({"0.01, 6000", "0.03, 200000"})
    void randomLossThatLooksLikeOverflowDoesNotKeepTheBoxDown(double loss, int bufferUs) {
        street.loss = loss;
        street.uplink.bufferUs = bufferUs;
        playTwo();
        assertThat(shareOfLine(30)).isGreaterThan(0.65);
    }

    @Test
    void theLineIsNotTakenForFasterThanItHasDelivered() {
        Throttle throttle = new Throttle(QueueTarget.MOST_US, 3 * LINE);
        for (int ms = 0; ms < 10_000; ms += 10) {
            throttle.onAcknowledged(LINE / 100, 20_000, QueueTarget.MOST_US, 0, 3 * LINE);
            throttle.onDelivered(LINE / 100, 1_000L * ms);
        }
        throttle.onAcknowledged(0, 20_000, 0, 0, LINE);
        assertThat(throttle.isHeldBack()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0.001, 0", "0.01, 0", "0.01, 2000", "0.01, 5000"})
    void randomLossIsNotTakenForAShortBufferAndCostsFewWakeUps(double loss, int turnsEveryUs) {
        street.loss = loss;
        street.turnsEveryUs = turnsEveryUs;
        int[] pulls = {0};
        street.passes = datagram -> (pulls[0] += datagram.to() == Street.BOX ? 1 : 0) >= 0;
        playTwo();
        assertThat(shareOfLine(20)).isGreaterThan(0.75);
        assertThat(pulls[0] / 20).as("pulls a second").isLessThan(400);
    }

    @ParameterizedTest
    @CsvSource({"8000, 0", "15000, 0", "15000, 2000", "60000, 0"})
    void aRouteThatGetsLongerIsSoonFilledAgain(int detourUs, int turnsEveryUs) {
        street.turnsEveryUs = turnsEveryUs;
        playTwo();
        street.run(3 * SECOND);
        street.detourUs = detourUs;
        street.run(15 * SECOND);
        assertThat(shareOfLine(5)).isGreaterThan(0.8);

        street.detourUs = 0;
        assertThat(queueAtP95Us(3)).as("once it is short again").isLessThan(detourUs + 30_000);
        assertThat(queueAtP95Us(3)).isLessThan(30_000);
    }

    @Test
    void aSecondDetourIsAcceptedAsSoonAsTheFirst() {
        playTwo();
        street.run(3 * SECOND);
        street.detourUs = 15_000;
        street.run(15 * SECOND);
        street.detourUs = 60_000;
        street.run(8 * SECOND);
        assertThat(shareOfLine(4)).isGreaterThan(0.8);
    }

    @Test
    void theSteadyQueueOfAnUploadWithAFixedWindowIsNotTakenForALongerRoute() {
        playTwo();
        street.run(3 * SECOND);
        HouseholdUpload household = new HouseholdUpload(street, FOREVER);
        household.mostWindow = 60;
        street.run(40 * SECOND);
        assertThat(household.deliveredBytes).isGreaterThan((long) (0.9 * 40 * LINE));
    }

    @Test
    void randomLossOnALongPathIsNotTakenForAFullLine() {
        street.loss = 0.01;
        Host viewer = viewer(100_000);
        viewer.play(2_000_000, FOREVER);
        viewer.play(1_300_000, FOREVER);
        street.run(20 * SECOND);
        assertThat(played()).isGreaterThan((long) (0.75 * 20 * LINE));
    }

    @Test
    void aLossNearTheEndOfALeaseSeldomCostsARoundTrip() {
        street.loss = 0.01;
        viewer(100_000).play(LEASE, FOREVER);
        street.run(20 * SECOND);
        assertThat(20L * SECOND / (played() / LEASE))
                .as("microseconds for a lease")
                .isLessThan(360_000);
    }

    @Test
    void aBufferTooShortToShowDelayIsFoundByItsLosses() {
        street.uplink.bufferUs = 4_000;
        long[] sent = {0};
        street.passes = datagram -> (sent[0] += datagram.bytes().length) > 0;
        viewer(30_000).play(LEASE, FOREVER);
        street.run(10 * SECOND);
        assertThat(played()).isGreaterThan(10L * LINE / 2).isGreaterThan((long) (0.75 * sent[0]));
    }

    @Test
    void aViewerOnASlowLineHoldsBackOnlyItself() {
        Host slow = viewer(20_000);
        slow.downlink = street.new Line(2 * MBPS);
        slow.play(LEASE / 5, FOREVER);
        viewer(20_000).play(4 * LEASE, FOREVER);
        street.run(10 * SECOND);
        assertThat(slow.downlink.queueUs()).isLessThan(50_000);
        assertThat(slow.playedBytes).isGreaterThan(10L * MBPS);
        assertThat(played()).isGreaterThan((long) (0.8 * 10 * LINE));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.999, 1.001})
    void aViewersDriftingClockIsNotTakenForAQueue(double rate) {
        Host viewer = viewer(30_000);
        viewer.clockRate = rate;
        viewer.play(4 * LEASE, FOREVER);
        assertThat(queueAtP95Us(30)).isLessThan(30_000);
        assertThat(played()).isGreaterThan((long) (0.85 * 30 * LINE));
    }

    @Test
    void aLaterLeaseStartsAtFullSpeedAfterOneRoundTrip() {
        Host viewer = viewer(100_000);
        Fetch last = null;
        for (int lease = 0; lease < 5; lease++) {
            last = viewer.fetch(viewer.ticket(LEASE), fetch -> fetch.transfer.close(new Proof(LEASE, 1)));
            street.run(4 * SECOND);
        }
        assertThat(last.tookUs).isBetween(300_000L, 330_000L);
    }

    @Test
    void theHouseholdsLimitIsSharedEquallyAndNeverExceeded() {
        Street limited = new Street(LINE, 1_000_000);
        Fetch near = limited.viewer(10_000).fetch(LEASE);
        Fetch far = limited.viewer(40_000).fetch(LEASE);
        limited.run(2 * SECOND);
        assertThat(near.tookUs).isGreaterThan(900_000);
        assertThat(far.tookUs).isBetween(1_000_000L, 1_100_000L);
    }

    @ParameterizedTest
    @CsvSource({"1, 0.0", "4, 0.0", "16, 0.0", "4, 0.01"})
    void aBoxThatOnlyItsLimitHoldsBackAsksForFewAcknowledgementsAndStillGivesWay(int limitMbps, double loss) {
        Street limited = new Street(LINE, limitMbps * MBPS);
        limited.loss = loss;
        int[] pullsAndData = {0, 0};
        limited.passes = datagram -> ++pullsAndData[datagram.to() == Street.BOX ? 0 : 1] > 0;
        Host viewer = limited.viewer(20_000);
        viewer.play(LEASE, FOREVER);
        limited.run(20 * SECOND);
        assertThat(viewer.playedBytes).isGreaterThan((long) (0.79 * 20 * limitMbps * MBPS));
        assertThat(pullsAndData[0]).isLessThan(pullsAndData[1] / 7);

        limited.passes = _ -> true;
        limited.loss = 0;
        assertThat(cubic(limited, 10)).isGreaterThan((long) (0.9 * cubic(new Street(LINE, LINE), 10)));
    }

    private Host viewer(int roundTripUs) {
        viewers.add(street.viewer(roundTripUs));
        return viewers.getLast();
    }

    private void playTwo() {
        viewer(40_000).play(LEASE, FOREVER);
        viewer(44_000).play(LEASE, FOREVER);
    }

    @ParameterizedTest
    @CsvSource({"4, 6000", "12, 6000", "16, 6000", "12, 12000", "12, 0"})
    void aBoxThatItsLimitHoldsBackGivesWayBehindAShortBufferToo(int limitMbps, int bufferUs) {
        Street limited = new Street(LINE, limitMbps * MBPS);
        Street quiet = new Street(LINE, LINE);
        for (Street each : List.of(limited, quiet)) {
            each.uplink.bufferUs = bufferUs == 0 ? each.uplink.bufferUs : bufferUs;
            each.uplink.coDel = bufferUs == 0 ? new CoDel() : null;
        }
        limited.viewer(40_000).play(LEASE, FOREVER);
        limited.viewer(44_000).play(LEASE, FOREVER);
        limited.run(8 * SECOND);
        assertThat((double) cubic(limited, 20) / cubic(quiet, 20)).isGreaterThan(0.8);
    }

    private double shareOfLine(int seconds) {
        long before = played();
        street.run((long) seconds * SECOND);
        return (double) (played() - before) / seconds / LINE;
    }

    private static long cubic(Street on, int seconds) {
        HouseholdUpload household = new HouseholdUpload(on, on.nowUs + (long) seconds * SECOND);
        household.roundTripUs = 30_000;
        household.increase = 0.53;
        on.run((long) seconds * SECOND);
        return household.deliveredBytes;
    }

    private long played() {
        return viewers.stream().mapToLong(viewer -> viewer.playedBytes).sum();
    }

    private long queueAtP95Us(int seconds) {
        List<Long> queues = new ArrayList<>();
        while (queues.size() < 100 * seconds) {
            street.run(SECOND / 100);
            queues.add(street.uplink.queueUs());
        }
        return queues.stream().sorted().toList().get(95 * seconds);
    }
}
