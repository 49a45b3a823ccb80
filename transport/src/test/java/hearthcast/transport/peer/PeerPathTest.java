package hearthcast.transport.peer;

import static hearthcast.transport.peer.Street.BOX;
import static hearthcast.transport.peer.Street.MBPS;
import static hearthcast.transport.peer.Street.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Transfer.End;
import hearthcast.transport.peer.Street.Datagram;
import hearthcast.transport.peer.Street.Fetch;
import hearthcast.transport.peer.Street.Host;
import hearthcast.transport.seal.Packet;
import hearthcast.transport.seal.PacketKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PeerPathTest {
    private static final int BYTES = 300_000;
    private static final int IPV6_AND_UDP_BYTES = 48;
    private static final long ELSEWHERE = Address.of(99, 99);

    private final Street street = new Street(20 * MBPS, 20 * MBPS);
    private final Host viewer = street.viewer(20_000);
    private final List<Datagram> tapped = new ArrayList<>();

    @BeforeEach
    void tap() {
        street.passes = tapped::add;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Uplink.PACKET_DATA_BYTES + 4, 1_351, BYTES, 5_000_000})
    void aSegmentAndItsProofSurviveLossReorderingAndRepeats(int bytes) {
        street.loss = 0.05;
        street.jitterUs = 8_000;
        street.provesAddress = false;
        street.passes = datagram -> {
            if (street.random.nextInt(10) == 0) {
                street.after(30_000, () -> (datagram.to() == BOX ? street.box : viewer).hear(datagram));
            }
            return true;
        };
        Fetch fetch = viewer.fetch(viewer.ticket(bytes), done -> done.transfer.close(new Proof(bytes, -5)));
        street.run(10 * SECOND);

        assertThat(fetch.assembly.segment().content())
                .isEqualTo(Street.segment(bytes).content());
        assertThat(street.proofs).containsExactly(new Proof(bytes, -5));
    }

    @Test
    void aPathThatSilentlyDropsWhatIpv6NeedNotCarryLosesNothing() {
        street.loss = 0.05;
        street.passes = datagram -> tapped.add(datagram) && !isWide(datagram);
        Fetch fetch = viewer.fetch(BYTES);
        street.run(3 * SECOND);

        assertThat(fetch.transfer.verifiedBytes()).isEqualTo(BYTES);
        assertThat(tapped).anyMatch(each -> kind(each) == PacketKind.PARITY && !isWide(each));
        assertThat(tapped).filteredOn(PeerPathTest::isWide).as("tries").hasSizeLessThan(3);
    }

    @Test
    void aPathThatCarriesWideDatagramsSpendsUnderOneByteInFortyOnOurHeaders() {
        Fetch fetch = viewer.fetch(2_000_000);
        street.run(2 * SECOND);

        assertThat(fetch.end).isEqualTo(End.COMPLETE);
        assertThat(bytes(tapped.stream().filter(each -> each.from() == BOX).toList()))
                .isLessThan(2_050_000);
    }

    /** A viewer gives a box up after 150 ms of silence. */
    @ParameterizedTest
    @ValueSource(ints = {4, 20, 200})
    void aPathThatNarrowsInMidTransferCostsOnlyAMomentAndIsUsedAgainOnceItWidens(int limitMbps) {
        Street changing = new Street(20 * MBPS, limitMbps * MBPS);
        Host holder = changing.viewer(20_000);
        Fetch fetch = holder.fetch(2_000_000);
        changing.run(SECOND / 3);
        changing.passes = datagram -> !isWide(datagram);
        changing.run(40_000);
        int before = fetch.transfer.receivedBytes();
        changing.run(110_000);
        assertThat(fetch.transfer.receivedBytes()).isGreaterThan(before);
        changing.run(5 * SECOND);
        assertThat(fetch.assembly.segment().content())
                .isEqualTo(Street.segment(2_000_000).content());
        assertThat(fetch.tookUs).isLessThan(2_000_000L * 8 / Math.min(18, limitMbps) + 300_000);

        changing.passes = tapped::add;
        holder.fetch(BYTES);
        changing.run(10 * SECOND);
        holder.fetch(BYTES);
        changing.run(SECOND);
        assertThat(tapped).filteredOn(PeerPathTest::isWide).hasSizeGreaterThan(100);
    }

    @Test
    void anUploadThatIsCutOffFirstFinishesAChunkThatIsNearlyOut() {
        Street fast = new Street(20 * MBPS, 40 * MBPS);
        Host holder = fast.viewer(20_000);
        int leases = 40;
        long wasted = 0;
        for (int lease = 0; lease < leases; lease++) {
            Fetch fetch = holder.fetch(2_000_000);
            fast.run(300_000 + 1_700 * lease);
            fast.cutOffs.getLast().run();
            fast.passes = tapped::add;
            fast.run(SECOND / 10);
            fast.passes = _ -> true;
            wasted += fetch.transfer.receivedBytes() - fetch.transfer.verifiedBytes();
        }

        assertThat(tapped)
                .as("once the slot is free")
                .noneMatch(each -> kind(each).isData());
        assertThat(wasted / leases).isLessThan(2_000_000 / Chunks.COUNT / 4);
    }

    @Test
    void bytesThatWaitBehindALostPacketCountAsReceivedSoTheSourceDoesNotSeemSilent() {
        Fetch fetch = viewer.fetch(BYTES);
        street.loss = 0.2;
        int mostUnverified = 0;
        for (int step = 0; step < 500; step++) {
            street.run(1_000);
            mostUnverified = Math.max(mostUnverified, fetch.transfer.receivedBytes() - fetch.transfer.verifiedBytes());
        }

        assertThat(mostUnverified).as("more than the chunk in hand").isGreaterThan(BYTES / Chunks.COUNT + 1);
    }

    @Test
    void aProofIsRepeatedUntilItIsHeardAndThenAllFallsSilent() {
        Fetch fetch = viewer.fetch(BYTES);
        street.run(3 * SECOND);
        street.loss = 1;
        fetch.transfer.close(new Proof(BYTES, 7));
        street.run(SECOND);
        street.loss = 0;
        street.run(SECOND);
        tapped.clear();
        street.run(10 * SECOND);

        assertThat(street.proofs).containsExactly(new Proof(BYTES, 7));
        assertThat(tapped).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2_600_000, 4_000_000, 25_000_000})
    void aHolderWhoseLineDropsOutLosesItsSlotButStillPaysForWhatItGot(int silentUs) {
        Fetch fetch = viewer.fetch(5_000_000);
        street.run(SECOND / 2);
        street.loss = 1;
        street.run(SECOND / 5);
        int verified = fetch.transfer.verifiedBytes();
        fetch.transfer.close(new Proof(verified, 7));
        street.run(silentUs - SECOND / 5);
        street.loss = 0;
        street.run(10 * SECOND);

        assertThat(street.proofs).containsExactly(Proof.NONE, new Proof(verified, 7));
    }

    @Test
    void aHolderWhoseLineIsOutForTenSecondsStillPaysForWhatItGot() {
        Fetch fetch = viewer.fetch(5_000_000);
        street.run(SECOND / 2);
        street.loss = 1;
        street.run(SECOND / 5);
        int verified = fetch.transfer.verifiedBytes();
        fetch.transfer.close(new Proof(verified, 7));
        street.run(10 * SECOND);
        street.loss = 0;
        street.run(30 * SECOND);

        assertThat(street.proofs).contains(new Proof(verified, 7));
    }

    @Test
    void aHolderThatVanishesFreesItsSlotAndHoldsNobodyUp() {
        viewer.fetch(5_000_000);
        street.run(SECOND / 2);
        street.passes = datagram -> datagram.from() != viewer.address;
        Fetch other = street.viewer(20_000).fetch(BYTES);
        street.run(viewer.oneWayUs + 1 + PeerUpload.IDLE_US);

        assertThat(other.tookUs).isBetween(1L, 300_000L);
        assertThat(street.proofs).containsExactly(Proof.NONE);
    }

    @Test
    void refusalsAndCutOffsEndTheTransfer() {
        Fetch cut = viewer.fetch(5_000_000);
        Fetch missing = viewer.fetch(0);
        street.run(SECOND / 10);
        street.admits = false;
        Fetch refused = viewer.fetch(BYTES);
        street.loss = 1;
        street.cutOffs.getFirst().run();
        street.run(SECOND / 10);
        street.loss = 0;
        street.run(SECOND);

        assertThat(List.of(cut.end, missing.end, refused.end))
                .containsExactly(End.BROKEN, End.MISSING, End.TURNED_AWAY);
        assertThat(street.proofs).containsOnly(Proof.NONE).hasSameSizeAs(street.cutOffs);
        assertThat(List.of(missing, refused)).allMatch(fetch -> fetch.startedUs.isEmpty());
    }

    @Test
    void aTransferFollowsItsHolderToANewAddress() {
        Fetch fetch = viewer.fetch(2_000_000);
        street.run(SECOND / 2);
        viewer.address = ELSEWHERE;
        street.run(SECOND);

        assertThat(fetch.end).isEqualTo(End.COMPLETE);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000})
    void anAddressThatAHolderOnlyClaimsGetsLessThanWasSentInItsName(int afterUs) {
        street.after(
                afterUs,
                () -> street.passes = datagram -> {
                    Datagram sent = datagram.to() == BOX ? new Datagram(ELSEWHERE, BOX, datagram.bytes()) : datagram;
                    tapped.add(sent);
                    if (sent.to() == BOX) {
                        street.after(0, () -> street.box.hear(sent));
                    }
                    return sent.to() != BOX;
                });
        street.run(0);
        viewer.fetch(2_000_000);
        street.run(3 * SECOND);

        assertThat(bytes(tapped.stream().filter(each -> each.to() == ELSEWHERE).toList()))
                .isPositive()
                .isLessThan(bytes(
                        tapped.stream().filter(each -> each.from() == ELSEWHERE).toList()));
        assertThat(street.cutOffs).hasSize(afterUs == 0 ? 0 : 1);
    }

    @Test
    void aHolderThatKeepsChangingItsPortHoldsNobodyUp() {
        street.provesAddress = false;
        Fetch honest = viewer.fetch(2_000_000);
        for (int hop = 0; hop < 400; hop++) {
            street.admits = hop < 10;
            street.run(5_000);
            if (hop >= 10) {
                street.viewer(2_000).fetch(BYTES);
            }
        }
        assertThat(honest.tookUs).isBetween(1L, 1_200_000L);
    }

    @ParameterizedTest
    @CsvSource({"true, 1", "false, 2"})
    void aProvenAddressHasItsLeaseAndFirstBytesInOneRoundTrip(boolean proven, int roundTrips) {
        street.provesAddress = proven;
        Fetch fetch = viewer.fetch(BYTES);
        street.run(SECOND);

        assertThat(fetch.startedUs).hasSize(1);
        assertThat(fetch.startedUs.getFirst() / (2L * viewer.oneWayUs)).isEqualTo(roundTrips);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 4})
    void aProofAfterACutOffCountsOnceAndIsRepeatedUntilItIsHeard(int lost) {
        Fetch fetch = viewer.fetch(
                viewer.ticket(5_000_000), done -> done.transfer.close(new Proof(done.transfer.verifiedBytes(), 7)));
        street.run(SECOND / 2);
        street.passes = datagram ->
                tapped.add(datagram) && (kind(datagram) != PacketKind.CLOSE || count(PacketKind.CLOSE) > lost);
        street.cutOffs.getFirst().run();
        street.run(10 * SECOND);

        assertThat(fetch.end).isEqualTo(End.BROKEN);
        assertThat(street.proofs)
                .filteredOn(proof -> proof.bytes() > 0)
                .containsExactly(new Proof(fetch.transfer.verifiedBytes(), 7));
        assertThat(count(PacketKind.CLOSE)).isEqualTo(lost + 1);
    }

    @Test
    void aCutOffThatCrossesALostProofIsNotTakenForItsAcknowledgement() {
        Fetch fetch = viewer.fetch(5_000_000);
        street.run(SECOND / 2);
        street.passes =
                datagram -> tapped.add(datagram) && (kind(datagram) != PacketKind.CLOSE || count(PacketKind.CLOSE) > 1);
        fetch.transfer.close(new Proof(1_000, 7));
        street.cutOffs.getFirst().run();
        street.run(10 * SECOND);

        assertThat(street.proofs).containsExactly(Proof.NONE, new Proof(1_000, 7));
    }

    @Test
    void aProofWhoseAcknowledgementIsLostCountsOnce() {
        Fetch fetch = viewer.fetch(BYTES);
        street.run(SECOND);
        street.passes = datagram ->
                tapped.add(datagram) && (kind(datagram) != PacketKind.CLOSED || count(PacketKind.CLOSED) > 2);
        fetch.transfer.close(new Proof(BYTES, 7));
        street.run(10 * SECOND);

        assertThat(street.proofs).containsExactly(new Proof(BYTES, 7));
        assertThat(count(PacketKind.CLOSE)).isEqualTo(3);
    }

    @Test
    void aTicketWithoutItsSecretGetsNoAnswer() {
        viewer.fetch(viewer.ticket(BYTES).withSecret(new Key(1, 2)), _ -> {});
        street.run(SECOND);

        assertThat(tapped).isNotEmpty().noneMatch(datagram -> datagram.from() == BOX);
    }

    @Test
    void aReplayedPacketIsIgnored() {
        viewer.fetch(2_000_000);
        street.run(2 * SECOND);
        List<Datagram> recorded = List.copyOf(tapped);
        // A copy of one that is still on its way would be no replay.
        street.run(2L * viewer.oneWayUs);
        tapped.clear();
        for (Datagram old : recorded) {
            (old.to() == BOX ? street.box : viewer).hear(new Datagram(ELSEWHERE, old.to(), old.bytes()));
        }

        assertThat(tapped).isEmpty();
    }

    @Test
    void oneLeaseUsedTwiceNeverRepeatsASaltAndNumber() {
        street.loss = 0.05;
        street.provesAddress = false;
        viewer.fetch(BYTES);
        viewer.fetch(BYTES);
        street.run(2 * SECOND);

        assertThat(tapped).hasSizeGreaterThan(400).allMatch(each -> each.bytes().length <= Width.WIDE_BYTES);
        Map<Integer, Long> salts = new HashMap<>();
        assertThat(tapped.stream().map(datagram -> {
                    Packet packet = Packet.read(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length);
                    int transfer = (int) packet.transfer();
                    // A short header stands for the salt of its transfer's first data.
                    long salt = packet.kind().isData() || packet.kind() == PacketKind.PARITY
                            ? salts.computeIfAbsent(transfer, _ -> packet.saltOrToken())
                            : packet.saltOrToken();
                    return List.of(transfer, datagram.from() == BOX ? salt : 0, packet.number());
                }))
                .doesNotHaveDuplicates();
    }

    @Test
    void aFarHolderSoonStopsRepeatingWhatIsOnlyOnItsWay() {
        var far = street.viewer(300_000);
        for (int lease = 0; lease < 4; lease++) {
            tapped.clear();
            far.fetch(far.ticket(BYTES), done -> done.transfer.close(new Proof(BYTES, 7)));
            street.run(4 * SECOND);
        }
        assertThat(List.of(count(PacketKind.OPEN), count(PacketKind.CLOSE))).containsOnly(1L);
    }

    @Test
    void underAVeryLowLimitEachOfTwoHoldersSeesSteadyProgress() {
        int shrink = 1_024;
        Street shrunk = new Street(20 * MBPS, 4 * MBPS / shrink, shrink);
        var fetches = List.of(
                shrunk.viewer(20_000).fetch(2_000), shrunk.viewer(20_000).fetch(2_000));
        shrunk.run(SECOND / 10);
        for (int tenth = 0; tenth < 50; tenth++) {
            var before =
                    fetches.stream().map(each -> each.transfer.receivedBytes()).toList();
            shrunk.run(SECOND / 10);
            assertThat(fetches.getFirst().transfer.receivedBytes()).isGreaterThan(before.getFirst());
            assertThat(fetches.getLast().transfer.receivedBytes()).isGreaterThan(before.getLast());
        }
    }

    @Test
    void holdersThatAreTurnedAwayCostAnUploadNoTime() {
        Street alone = new Street(20 * MBPS, 20 * MBPS);
        var undisturbed = alone.viewer(20_000).fetch(2_000_000);
        alone.run(2 * SECOND);
        var honest = viewer.fetch(2_000_000);
        street.run(SECOND / 10);
        street.admits = false;
        for (int newcomer = 0; newcomer < 40; newcomer++) {
            street.viewer(20_000).fetch(BYTES);
            street.run(SECOND / 20);
        }
        assertThat(honest.tookUs).isBetween(1L, undisturbed.tookUs + 10_000);
    }

    private static boolean isWide(Datagram datagram) {
        return datagram.bytes().length + IPV6_AND_UDP_BYTES > 1_280;
    }

    private long count(PacketKind kind) {
        return tapped.stream().filter(each -> kind(each) == kind).count();
    }

    private static PacketKind kind(Datagram datagram) {
        return Packet.read(new UnsafeBuffer(datagram.bytes()), datagram.bytes().length)
                .kind();
    }

    private static int bytes(List<Datagram> datagrams) {
        return datagrams.stream().mapToInt(datagram -> datagram.bytes().length).sum();
    }
}
