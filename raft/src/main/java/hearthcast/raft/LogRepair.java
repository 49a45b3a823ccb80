package hearthcast.raft;

import static java.nio.file.StandardOpenOption.WRITE;

import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogFormat;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/**
 * Cuts Ratis's log files back to the longest unbroken run that carries on from the snapshot, before Ratis opens them.
 * Ratis itself refuses a torn log. Dropping entries is safe because of {@link Rejoin}: it makes a torn disk an old one.
 *
 * <p>A segment is a header and then entries, each a varint length, a protocol buffer and a CRC-32C of those two.
 */
final class LogRepair {
    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_(\\d{1,18})|(\\d{1,18})-(\\d{1,18}))");
    private static final long OPEN = Long.MAX_VALUE;

    private final Path dir;
    private final LogMark mark;
    private final TermIndex snapshot;
    private final List<Run> kept = new ArrayList<>();
    private final List<Segment> covered = new ArrayList<>();
    private final List<Segment> dropped = new ArrayList<>();
    private boolean damaged;
    private boolean hasLeftovers;

    private record Segment(Path file, long first, long last) {}

    /** The sound entries at the head of a segment. */
    private record Run(Segment segment, TermIndex last, int bytes, boolean contradictsSnapshot) {}

    /** Reads the log and plans the repair. With no snapshot to carry on from, pass {@link Standing#NOTHING}. */
    LogRepair(DataDir data, TermIndex snapshot) throws IOException {
        this.dir = data.segments();
        this.mark = new LogMark(data.mark());
        this.snapshot = snapshot;
        List<Segment> segments = list(dir);
        while (segments.size() > 1 && segments.get(1).first <= snapshot.getIndex()) {
            covered.add(segments.removeFirst());
        }
        keepUnbrokenRun(segments);
        damaged |= mark.index() == LogMark.MISSING
                ? hasLeftovers
                : mark.index() > Math.max(last().getIndex(), snapshot.getIndex());
        if (kept.stream().anyMatch(Run::contradictsSnapshot) || last().getIndex() <= snapshot.getIndex()) {
            kept.clear();
        }
        dropped.addAll(segments.subList(kept.size(), segments.size()));
    }

    /** Whether an entry is missing that may have been acknowledged; see {@link LogMark}. Note that before {@link #apply}. */
    boolean isDamaged() {
        return damaged;
    }

    TermIndex last() {
        return kept.isEmpty() ? snapshot : kept.getLast().last;
    }

    /** The files that hold the entries which are kept. */
    List<Path> files() {
        return kept.stream().map(run -> run.segment.file).toList();
    }

    /** The kept entries that follow the snapshot, in order. */
    void forEachEntry(Consumer<LogEntryProto> action) throws IOException {
        for (Run run : kept) {
            byte[] bytes = Files.readAllBytes(run.segment.file);
            ByteBuffer rest = ByteBuffer.wrap(bytes).position(SegmentedRaftLogFormat.getHeaderLength());
            while (rest.position() < run.bytes) {
                LogEntryProto entry = readEntry(bytes, rest);
                if (entry == null) {
                    throw new IOException(run.segment.file + " has changed while it was read");
                }
                if (entry.getIndex() > snapshot.getIndex()) {
                    action.accept(entry);
                }
            }
        }
    }

    /** Carries out the plan, in an order that leaves a prefix of the log at every step, and flushes what remains. */
    void apply() throws IOException {
        mark.lowerTo(last().getIndex());
        for (Segment segment : dropped.reversed()) {
            Files.delete(segment.file);
        }
        for (Segment segment : covered) {
            Files.delete(segment.file);
        }
        for (Run run : kept) {
            try (FileChannel channel = FileChannel.open(run.segment.file, WRITE)) {
                channel.truncate(run.bytes).force(true);
            }
            Files.move(run.segment.file, dir.resolve("log_" + run.segment.first + "-" + run.last.getIndex()));
        }
        DurableFiles.sync(dir);
        if (mark.index() == LogMark.MISSING) {
            mark.raiseTo(last().getIndex());
        }
    }

    /**
     * Writes the newest segment over itself. Linux marks pages clean when their flush fails, so entries that read back sound may
     * be in memory only, and another flush would skip them.
     */
    static void rewriteNewest(Path dir) throws IOException {
        List<Segment> segments = list(dir);
        if (!segments.isEmpty()) {
            Path newest = segments.getLast().file;
            Files.write(newest, Files.readAllBytes(newest), WRITE);
            DurableFiles.sync(newest);
        }
    }

    private void keepUnbrokenRun(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            long next = last().getIndex() + 1;
            if (kept.isEmpty() ? segment.first > next : segment.first != next) {
                damaged = true;
                return;
            }
            Run run = scan(segment);
            if (run != null) {
                kept.add(run);
            }
            damaged |= segment.last != OPEN && (run == null || run.last.getIndex() != segment.last);
            if (run == null || damaged) {
                damaged |= !segment.equals(segments.getLast());
                return;
            }
        }
    }

    private @Nullable Run scan(Segment segment) throws IOException {
        byte[] bytes = Files.readAllBytes(segment.file);
        int position = SegmentedRaftLogFormat.getHeaderLength();
        if (bytes.length < position || SegmentedRaftLogFormat.matchHeader(bytes, 0, position) != position) {
            hasLeftovers |= !isPadding(bytes, position);
            return null;
        }
        Run run = null;
        boolean contradicts = false;
        ByteBuffer rest = ByteBuffer.wrap(bytes).position(position);
        for (long index = segment.first; index <= segment.last; index++) {
            int start = rest.position();
            LogEntryProto read = readEntry(bytes, rest);
            if (read == null || read.getIndex() != index) {
                hasLeftovers |= !isPadding(bytes, start);
                break;
            }
            TermIndex entry = TermIndex.valueOf(read);
            contradicts |= index == snapshot.getIndex() && !entry.equals(snapshot);
            run = new Run(segment, entry, rest.position(), contradicts);
        }
        return run;
    }

    private static boolean isPadding(byte[] bytes, int from) {
        return IntStream.range(from, bytes.length).allMatch(at -> bytes[at] == 0);
    }

    /** Steps {@code rest}, a view of {@code bytes}, over one entry. Returns null if there is no sound one. */
    private static @Nullable LogEntryProto readEntry(byte[] bytes, ByteBuffer rest) throws IOException {
        int start = rest.position();
        CodedInputStream in =
                UnsafeByteOperations.unsafeWrap(bytes, start, rest.remaining()).newCodedInput();
        in.enableAliasing(true);
        try {
            var body = in.readBytes();
            int length = in.getTotalBytesRead();
            if (body.isEmpty() || rest.remaining() - length < Integer.BYTES) {
                return null;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, start, length);
            if (rest.position(start + length).getInt() != (int) checksum.getValue()) {
                return null;
            }
            return LogEntryProto.parseFrom(ReplicaConnection.withoutCopying(body));
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    private static List<Segment> list(Path dir) throws IOException {
        List<Segment> segments = new ArrayList<>();
        try (Stream<Path> files = Files.isDirectory(dir) ? Files.list(dir) : Stream.empty()) {
            for (Path file : files.toList()) {
                Matcher name = NAME.matcher(file.getFileName().toString());
                if (name.matches()) {
                    segments.add(
                            name.group(1) != null
                                    ? new Segment(file, Long.parseLong(name.group(1)), OPEN)
                                    : new Segment(file, Long.parseLong(name.group(2)), Long.parseLong(name.group(3))));
                }
            }
        }
        segments.sort(Comparator.comparingLong(Segment::first).thenComparingLong(Segment::last));
        return segments;
    }
}
