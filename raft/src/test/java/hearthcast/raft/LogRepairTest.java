package hearthcast.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.lifecycle.AfterTry;
import net.jqwik.api.lifecycle.BeforeTry;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

/** On files from Ratis's own writer: entries 1 to 10 and 11 to 20 in closed segments, 21 to 30 in the open one. All are acknowledged. */
class LogRepairTest {
    private static final TermIndex GENESIS = TermIndex.valueOf(1, 0);
    private static final int HEADER_BYTES = 8;
    private static final int ENTRY_BYTES = 1 + entry(1).getSerializedSize() + Integer.BYTES;

    private DataDir data;
    private Path dir;

    @BeforeTry
    void writeLog() throws IOException {
        data = new DataDir(Files.createTempDirectory("log-repair"), Group.NAME, 0);
        dir = Files.createDirectories(data.segments());
        new LogMark(data.mark()).raiseTo(30);
        write("log_1-10", 1);
        write("log_11-20", 11);
        write("log_inprogress_21", 21);
    }

    @AfterTry
    void deleteLog() throws IOException {
        Disks.wipe(data.root());
    }

    @Property(tries = 40, seed = "1")
    void tornTailKeepsExactlyTheWholeEntries(@ForAll @IntRange(max = 508) int kept, @ForAll boolean zeroFilled)
            throws IOException {
        Path open = dir.resolve("log_inprogress_21");
        new LogMark(data.mark()).lowerTo(20);
        byte[] head = Arrays.copyOf(Files.readAllBytes(open), kept);
        Files.write(open, zeroFilled ? Arrays.copyOf(head, 4_096) : head);

        expect(GENESIS, 20 + Math.min(10, Math.max(0, kept - HEADER_BYTES) / ENTRY_BYTES), false);
    }

    @Property(tries = 40, seed = "2")
    void flippedBitInAClosedSegmentIsALossOfAllThatFollows(@ForAll @IntRange(max = 4_000) int bit) throws IOException {
        Path middle = dir.resolve("log_11-20");
        byte[] bytes = Files.readAllBytes(middle);
        int at = bit / 8 % bytes.length;
        bytes[at] ^= (byte) (1 << (bit % 8));
        Files.write(middle, bytes);

        expect(GENESIS, 10 + Math.max(0, at - HEADER_BYTES) / ENTRY_BYTES, true);
    }

    @Property(tries = 40, seed = "2")
    void soItIsInALogOfAnEarlierRelease(@ForAll @IntRange(max = 4_000) int bit) throws IOException {
        unmarkIf(true);
        flippedBitInAClosedSegmentIsALossOfAllThatFollows(bit);
    }

    @Property
    void anyFlippedBitBeforeTheOpenSegmentsLastEntryIsALoss(@ForAll boolean isOfAnEarlierRelease) throws IOException {
        unmarkIf(isOfAnEarlierRelease);
        Path open = dir.resolve("log_inprogress_21");
        byte[] sound = Files.readAllBytes(open);
        for (int bit = 0; bit < 8 * (HEADER_BYTES + 9 * ENTRY_BYTES); bit++) {
            byte[] bytes = Arrays.copyOf(sound, 4_096);
            bytes[bit / 8] ^= (byte) (1 << (bit % 8));
            Files.write(open, bytes);

            assertThat(new LogRepair(data, GENESIS).isDamaged())
                    .as("bit %d", bit)
                    .isTrue();
        }
    }

    @Property
    void lastEntryThatWasWrittenWholeAndHasGoneBadIsALoss(@ForAll boolean isOfAnEarlierRelease) throws IOException {
        unmarkIf(isOfAnEarlierRelease);
        Path open = dir.resolve("log_inprogress_21");
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(open), 4_096);
        bytes[HEADER_BYTES + 9 * ENTRY_BYTES + 20] ^= 1;
        Files.write(open, bytes);

        expect(GENESIS, 29, true);
    }

    @Property
    void lastEntryThatHasGoneBadIsALossEvenIfItsChecksumEndsInZero(@ForAll boolean isOfAnEarlierRelease)
            throws IOException {
        unmarkIf(isOfAnEarlierRelease);
        Path open = dir.resolve("log_inprogress_21");
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(open), 4_096);
        bytes[HEADER_BYTES + 9 * ENTRY_BYTES + 20] ^= 1;
        bytes[HEADER_BYTES + 10 * ENTRY_BYTES - 1] = 0;
        Files.write(open, bytes);

        expect(GENESIS, 29, true);
    }

    @Example
    void unflushedWriteOfWhichOnlyALaterSectorWasKeptIsTorn() throws IOException {
        Path open = dir.resolve("log_inprogress_21");
        new LogMark(data.mark()).lowerTo(28);
        int flushed = HEADER_BYTES + 8 * ENTRY_BYTES;
        byte[] bytes = Arrays.copyOf(Files.readAllBytes(open), 4_096);
        System.arraycopy(bytes, flushed, bytes, 512, 2 * ENTRY_BYTES);
        Arrays.fill(bytes, flushed, 512, (byte) 0);
        Files.write(open, bytes);

        expect(GENESIS, 28, false);
    }

    @Property(tries = 40, seed = "3")
    void zerosInAnAcknowledgedEntryAreALoss(@ForAll @IntRange(max = 9) int sound, @ForAll boolean toTheEnd)
            throws IOException {
        Path open = dir.resolve("log_inprogress_21");
        byte[] bytes = Files.readAllBytes(open);
        int from = HEADER_BYTES + sound * ENTRY_BYTES;
        Arrays.fill(bytes, from, toTheEnd ? bytes.length : from + ENTRY_BYTES, (byte) 0);
        Files.write(open, bytes);

        expect(GENESIS, 20 + sound, true);
    }

    @Example
    void openSegmentThatIsGoneIsALoss() throws IOException {
        Files.delete(dir.resolve("log_inprogress_21"));

        expect(GENESIS, 20, true);
    }

    @Example
    void zeroedMarkIsALoss() throws IOException {
        Files.write(data.mark(), new byte[(int) Files.size(data.mark())]);

        expect(GENESIS, 30, true);
    }

    @Example
    void logOfAnEarlierReleaseIsSoundIfItEndsCleanlyAndThenGetsAMark() throws IOException {
        Files.delete(data.mark());
        expect(GENESIS, 30, false);

        assertThat(new LogMark(data.mark()).index()).isEqualTo(30);
    }

    @Example
    void logOfAnEarlierReleaseThatEndsInABadEntryIsALoss() throws IOException {
        Files.delete(data.mark());
        Disks.scribble(dir.resolve("log_inprogress_21"), 0.95);

        expect(GENESIS, 29, true);
    }

    @Example
    void theNewestSegmentIsWrittenAgainInPlaceSinceItsFlushMayHaveFailed() throws IOException {
        Path open = Files.setLastModifiedTime(dir.resolve("log_inprogress_21"), FileTime.fromMillis(0));
        Path sameFile = Files.createLink(dir.resolve("link"), open);
        byte[] before = Files.readAllBytes(open);
        LogRepair.rewriteNewest(dir);

        assertThat(Files.getLastModifiedTime(sameFile).toMillis()).isPositive();
        assertThat(open).hasBinaryContent(before);
    }

    @Property
    void missingSegmentIsALossUnlessTheSnapshotCoversIt(@ForAll boolean isOfAnEarlierRelease) throws IOException {
        unmarkIf(isOfAnEarlierRelease);
        Files.delete(dir.resolve("log_11-20"));

        assertThat(new LogRepair(data, GENESIS).isDamaged()).isTrue();
        expect(TermIndex.valueOf(2, 25), 30, false);
    }

    @Example
    void logThatContradictsTheSnapshotIsDropped() throws IOException {
        new LogRepair(data, TermIndex.valueOf(3, 20)).apply();

        assertThat(dir).isEmptyDirectory();
        assertThat(new LogRepair(data, TermIndex.valueOf(3, 20)).isDamaged()).isFalse();
    }

    /** With a mark, any short log is a loss. Without, the damage itself must be seen. */
    private void unmarkIf(boolean isOfAnEarlierRelease) throws IOException {
        if (isOfAnEarlierRelease) {
            Files.delete(data.mark());
        }
    }

    private void expect(TermIndex snapshot, long lastIndex, boolean damaged) throws IOException {
        LogRepair repair = new LogRepair(data, snapshot);
        assertThat(repair.last()).isEqualTo(TermIndex.valueOf(2, lastIndex));
        assertThat(repair.isDamaged()).isEqualTo(damaged);
        repair.apply();

        LogRepair again = new LogRepair(data, snapshot);
        assertThat(again.last()).isEqualTo(repair.last());
        assertThat(again.isDamaged()).isFalse();
    }

    private void write(String name, int first) throws IOException {
        try (var out = new SegmentedRaftLogOutputStream(
                dir.resolve(name).toFile(), false, 1 << 20, 1_024, ByteBuffer.allocateDirect(4_096))) {
            for (int index = first; index < first + 10; index++) {
                out.write(entry(index));
            }
        }
    }

    private static LogEntryProto entry(long index) {
        return LogEntryProto.newBuilder()
                .setTerm(2)
                .setIndex(index)
                .setStateMachineLogEntry(
                        StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFromUtf8("r".repeat(37))))
                .build();
    }
}
