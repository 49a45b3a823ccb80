package hearthcast.raft;

import hearthcast.common.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntUnaryOperator;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * A replica's one snapshot: a magic number, its cluster's id, the term and index of its last entry, the state, the lineage, and a
 * CRC-32C of all that. A new one is written beside it and renamed into place, so a crash leaves one or the other. The old one is kept
 * for the next to overwrite, because freeing a gigabyte at once can hold up the log's fsync for most of a second.
 */
final class SnapshotFile {
    private static final long MAGIC = 0x4843_534e_4150_0002L; // "HCSNAP", version 2
    private static final int POSITION_BYTES = 2 * Long.BYTES;
    private static final int TRAILER_BYTES = 2 * Integer.BYTES;

    /** Every log carries on from a snapshot, the first from this one. Ratis reads term 0 as "no entry". */
    static final TermIndex GENESIS = TermIndex.valueOf(1, 0);

    private static final int BUFFER_BYTES = 1 << 18;

    /** The log's fsync can queue behind this file's dirty pages, so they are never left to pile up. */
    private static final int SYNC_EVERY_BYTES = 4 << 20;

    private final Path file;
    private final byte[] stamp;
    private final Path draft;
    private final Path retiring;
    private final Set<InputStream> readers = ConcurrentHashMap.newKeySet();

    /**
     * @param last the last entry in the snapshot
     * @param lineage names the founding of the group, and is handed down from snapshot to snapshot. Logs alone cannot
     *     show that one replica was founded again from a backup, or in another cluster, and the others were not.
     */
    record Head(TermIndex last, int lineage) {
        static final Head NONE = new Head(Standing.NOTHING, 0);

        boolean isFirst() {
            return last.equals(GENESIS);
        }
    }

    interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private interface Reader {
        void readFrom(InputStream in) throws IOException;
    }

    SnapshotFile(Path file, UUID cluster) {
        this(
                file,
                ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(MAGIC)
                        .putLong(cluster.getMostSignificantBits())
                        .putLong(cluster.getLeastSignificantBits())
                        .array());
    }

    /** @param stamp all that comes before the last entry's term */
    SnapshotFile(Path file, byte[] stamp) {
        this.file = file;
        this.stamp = stamp;
        this.draft = file.resolveSibling(file.getFileName() + ".tmp");
        this.retiring = file.resolveSibling(file.getFileName() + ".old");
    }

    /** Clears away what a crash left, and returns the snapshot's head, or nothing if it is missing or damaged. */
    Optional<Head> inspect() throws IOException {
        Files.deleteIfExists(draft);
        Files.deleteIfExists(retiring);
        return head();
    }

    /** The same, but changes nothing. One with another stamp counts as missing. */
    Optional<Head> head() throws IOException {
        return verify(file);
    }

    /** Whether it is sound, and of another cluster or format. Only such a one is read to its end. */
    boolean hasOtherStamp() throws IOException {
        if (!Files.exists(file)) {
            return false;
        }
        byte[] found;
        try (InputStream in = Files.newInputStream(file)) {
            found = in.readNBytes(stamp.length);
        }
        // The first format's stamp is shorter, and its state may be empty.
        return found.length == stamp.length
                && !Arrays.equals(found, stamp)
                && new SnapshotFile(file, Arrays.copyOf(found, Long.BYTES))
                        .head()
                        .isPresent();
    }

    /** Returns the lineage, which is the state's checksum plus the salt. */
    int writeFirst(int salt, Content state) throws IOException {
        return write(GENESIS, checksum -> checksum + salt, state);
    }

    /** Writes the same state, which {@link #inspect} has checked, under another head. */
    void relabel(Head head) throws IOException {
        readState(state -> write(head, state::transferTo));
    }

    void write(Head head, Content state) throws IOException {
        write(head.last, _ -> head.lineage, state);
    }

    private int write(TermIndex last, IntUnaryOperator lineageFromChecksum, Content state) throws IOException {
        try {
            if (!readers.isEmpty()) {
                Files.deleteIfExists(draft); // A slow peer may still be reading it, from when it was the snapshot.
            }
            int lineage;
            try (OutputStream out = new SyncingStream(draft)) {
                CRC32C checksum = new CRC32C();
                DataOutputStream checked =
                        new DataOutputStream(
                                new BufferedOutputStream(new CheckedOutputStream(out, checksum), BUFFER_BYTES)) {
                            @Override
                            public void close() {} // The checksum has yet to follow.
                        };
                checked.write(stamp);
                checked.writeLong(last.getTerm());
                checked.writeLong(last.getIndex());
                state.writeTo(checked);
                checked.flush();
                lineage = lineageFromChecksum.applyAsInt((int) checksum.getValue());
                checked.writeInt(lineage);
                checked.flush();
                new DataOutputStream(out).writeInt((int) checksum.getValue());
            }
            promoteDraft();
            return lineage;
        } catch (IOException | RuntimeException e) {
            Files.deleteIfExists(draft);
            Files.deleteIfExists(retiring);
            throw e;
        }
    }

    /** Takes a copy of a peer's file, provided that it carries on from this replica's own. */
    void adopt(Head own, Content copy) throws IOException {
        try {
            try (OutputStream out = new SyncingStream(draft)) {
                copy.writeTo(out);
            }
            Head head = verify(draft).orElseThrow(() -> new PeerException("its snapshot is damaged"));
            if (!own.equals(Head.NONE) && (head.lineage != own.lineage || head.last.compareTo(own.last) <= 0)) {
                throw new PeerException("its snapshot does not carry on from ours");
            }
            DurableFiles.rename(draft, file);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    long bytes() {
        return file.toFile().length();
    }

    /** The whole file, for a peer. */
    InputStream open() throws IOException {
        InputStream in = new FileInputStream(file.toFile());
        readers.add(in);
        return new FilterInputStream(in) {
            @Override
            public void close() throws IOException {
                readers.remove(in);
                super.close();
            }
        };
    }

    /** Hands the state, which {@link #inspect} has checked, to the machine. */
    void restore(StateMachine machine) throws IOException {
        readState(machine::restore);
    }

    private void readState(Reader reader) throws IOException {
        try (InputStream in = open()) {
            in.skipNBytes(headerBytes());
            long stateBytes = Files.size(file) - headerBytes() - TRAILER_BYTES;
            reader.readFrom(new BufferedInputStream(new Prefix(in, stateBytes), BUFFER_BYTES));
        }
    }

    private void promoteDraft() throws IOException {
        boolean keepsSpace = linkRetiring();
        DurableFiles.rename(draft, file);
        if (keepsSpace) {
            DurableFiles.rename(retiring, draft);
        }
    }

    /** False for the first snapshot, and on a file system without hard links. The link only saves time. */
    private boolean linkRetiring() throws IOException {
        try {
            Files.createLink(retiring, file);
            return true;
        } catch (FileSystemException _) {
            return false;
        }
    }

    private int headerBytes() {
        return stamp.length + POSITION_BYTES;
    }

    private Optional<Head> verify(Path path) throws IOException {
        if (!Files.exists(path) || Files.size(path) < headerBytes() + TRAILER_BYTES) {
            return Optional.empty();
        }
        try (DataInputStream in = new DataInputStream(new FileInputStream(path.toFile()))) {
            CRC32C checksum = new CRC32C();
            ByteBuffer header = ByteBuffer.wrap(in.readNBytes(headerBytes()));
            if (!header.slice(0, stamp.length).equals(ByteBuffer.wrap(stamp))) {
                return Optional.empty();
            }
            checksum.update(header.duplicate());
            byte[] buffer = new byte[BUFFER_BYTES];
            for (long left = Files.size(path) - headerBytes() - TRAILER_BYTES; left > 0; left -= buffer.length) {
                int count = (int) Math.min(left, buffer.length);
                in.readFully(buffer, 0, count);
                checksum.update(buffer, 0, count);
            }
            ByteBuffer lineage = ByteBuffer.wrap(in.readNBytes(Integer.BYTES));
            checksum.update(lineage.duplicate());
            header.position(stamp.length);
            return in.readInt() == (int) checksum.getValue()
                    ? Optional.of(new Head(TermIndex.valueOf(header.getLong(), header.getLong()), lineage.getInt()))
                    : Optional.empty();
        }
    }

    /** Overwrites a file in place, and cuts it to length at the end. */
    private static final class SyncingStream extends OutputStream {
        private final RandomAccessFile out;
        private long unsyncedBytes;

        SyncingStream(Path path) throws IOException {
            out = new RandomAccessFile(path.toFile(), "rw");
        }

        @Override
        public void write(int b) throws IOException {
            write(new byte[] {(byte) b}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            out.write(bytes, offset, length);
            unsyncedBytes += length;
            if (unsyncedBytes >= SYNC_EVERY_BYTES) {
                out.getFD().sync();
                unsyncedBytes = 0;
            }
        }

        @Override
        public void close() throws IOException {
            try (out) {
                out.setLength(out.getFilePointer());
                out.getFD().sync();
            }
        }
    }

    /** The first bytes of a stream. */
    private static final class Prefix extends InputStream {
        private final InputStream in;
        private long left;

        Prefix(InputStream in, long length) {
            this.in = in;
            this.left = length;
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
        }

        @Override
        public int read(byte[] bytes, int offset, int length) throws IOException {
            int count = left == 0 ? -1 : in.read(bytes, offset, (int) Math.min(length, left));
            left -= Math.max(count, 0);
            return count;
        }
    }
}
