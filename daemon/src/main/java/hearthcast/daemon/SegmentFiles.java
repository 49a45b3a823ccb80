package hearthcast.daemon;

import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Sliver;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.collections.LongLongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One file for each segment, at {@code TITLE/TRACK/SEQUENCE}, and for each sliver, with {@code -NUMBER} after that. Every call blocks; any thread may make it. */
public final class SegmentFiles {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);
    private static final Pattern NUMBER = Pattern.compile("0|[1-9][0-9]{0,9}");
    private static final Pattern SLIVER = Pattern.compile("(0|[1-9][0-9]{0,7})-([0-9]|1[0-5])");

    /** The JDK reads through a native buffer as large as the request, and keeps it for the thread. */
    private static final int READ_BYTES = ReadBuffers.BYTES;

    private final Path root;
    private final Verifier verifier;
    private final Supplier<List<byte[]>> keys;

    /** Checks everything in full each time. */
    public SegmentFiles(Path root, Verifier verifier) throws IOException {
        this(root, verifier, List::of);
    }

    /** @param keys those that the verifier accepts now; unless there are none, a cursor relies on {@link Checksums} */
    public SegmentFiles(Path root, Verifier verifier, Supplier<List<byte[]>> keys) throws IOException {
        this.root = DurableFiles.createFolder(root);
        this.verifier = verifier;
        this.keys = keys;
    }

    /** The caller has checked the content against the manifest. */
    public void write(long key, Segment segment) throws IOException {
        DurableFiles.write(path(key), segment.manifest(), segment.content());
        List<byte[]> accepted = keys.get();
        if (!accepted.isEmpty() && verifier.verify(segment.manifest(), key) != null) {
            Checksums.of(accepted, segment.manifest(), segment.content()).keepWith(path(key));
        }
    }

    /** The segment, or null if its file is missing, unreadable or anything but what the publisher signed. */
    public @Nullable Segment read(long key) {
        List<byte[]> accepted = keys.get();
        Stretch whole = new Cursor(key, 0, Chunks.COUNT, Manifest.MAX_SEGMENT_BYTES, byte[]::new, List::of).get();
        if (whole != null && !accepted.isEmpty()) {
            Checksums.of(accepted, whole.manifest(), whole.bytes()).keepWith(path(key));
        }
        return whole == null ? null : new Segment(whole.manifest(), whole.bytes());
    }

    /** Gives the range a stretch at a time, each checked, and of the size of the buffers that it is read into. */
    public Supplier<@Nullable Stretch> cursor(long key, int first, int end, ReadBuffers buffers) {
        return new Cursor(key, first, end, buffers.bytes(), buffers::take, keys);
    }

    /** The segment's size if its {@link Checksums} vouch for all of it, and otherwise -1. */
    public int sizeIfUnchanged(long key, ReadBuffers buffers) {
        Cursor cursor = new Cursor(key, 0, Chunks.COUNT, buffers.bytes(), buffers::take, keys);
        for (Stretch stretch = cursor.get(); stretch != null && cursor.checksums != null; stretch = cursor.get()) {
            buffers.giveBack(stretch.bytes());
            if (stretch.end() == Chunks.COUNT) {
                return stretch.segmentBytes();
            }
        }
        return -1;
    }

    public boolean has(long key) {
        return Files.exists(path(key));
    }

    /** The head of the segment's file, if that is a manifest for this key. Nothing is verified. */
    public byte @Nullable [] manifest(long key) throws IOException {
        try (InputStream in = Files.newInputStream(path(key))) {
            byte[] signed = in.readNBytes(Manifest.BYTES);
            Manifest claim = Manifest.parse(signed);
            return claim != null && claim.segment() == Sliver.segment(key) ? signed : null;
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** The same, but it fails if the file is shorter than that manifest says. */
    public byte @Nullable [] manifestOfWhole(long key) throws IOException {
        byte[] signed = manifest(key);
        if (signed != null
                && Files.size(path(key))
                        < Manifest.BYTES
                                + Objects.requireNonNull(Manifest.parse(signed)).size()) {
            throw new EOFException(path(key) + " is cut short");
        }
        return signed;
    }

    /** What that manifest claims, or null if it cannot be read. */
    public @Nullable Manifest claim(long key) {
        try {
            byte[] signed = manifest(key);
            return signed == null ? null : Manifest.parse(signed);
        } catch (IOException e) {
            LOG.warn("cannot read {}: {}", path(key), e.toString());
            return null;
        }
    }

    /**
     * Moves the file of another key to this manifest's, and keeps it there if its content matches. Only the head is written,
     * so it takes no room. The caller has verified the manifest, and lets nobody else write its key meanwhile.
     */
    public void takeOver(long from, byte[] signed) throws IOException {
        Manifest manifest = Objects.requireNonNull(Manifest.parse(signed));
        Path file = path(manifest.segment());
        if (!has(from)) {
            return;
        }
        DurableFiles.createFolder(Objects.requireNonNull(file.getParent()));
        DurableFiles.rename(path(from), file);
        byte[] content;
        try (InputStream in = Files.newInputStream(file)) {
            var _ = in.skip(Manifest.BYTES);
            content = in.readNBytes(manifest.size() + 1);
        }
        if (manifest.matches(content)) {
            Files.write(file, signed, StandardOpenOption.WRITE, StandardOpenOption.DSYNC);
            Checksums.of(keys.get(), signed, content).keepWith(file);
        } else {
            Files.delete(file);
        }
    }

    public void delete(long key) throws IOException {
        Files.deleteIfExists(path(key));
    }

    /** Deletes the title's segments and leaves its folder. */
    public void emptyTitle(int title) throws IOException {
        for (int track : tracks(title)) {
            DurableFiles.deleteTree(root.resolve(title + "/" + track));
        }
    }

    public void deleteTitle(int title) throws IOException {
        DurableFiles.deleteTree(root.resolve(Integer.toString(title)));
    }

    /**
     * Tells {@code sizes} the key and size of each segment, and deletes half-written files and empty folders. What cannot be
     * listed is passed over, so this is for caches. Only while nothing else is writing.
     */
    public void takeStock(LongLongConsumer sizes) throws IOException {
        Files.walkFileTree(root.toRealPath(), new SimpleFileVisitor<>() {
            private final List<Path> folders = new ArrayList<>();

            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                folders.add(folder);
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                Matcher sliver = SLIVER.matcher(String.valueOf(file.getFileName()));
                int sequence = sliver.matches() ? Integer.parseInt(sliver.group(1)) : number(file, Integer.MAX_VALUE);
                if (sequence < 0) {
                    Files.delete(file);
                } else if (folders.size() == 3) {
                    int title = number(folders.get(1), SegmentKey.MAX_TITLES - 1);
                    int track = number(folders.get(2), SegmentKey.MAX_TRACKS - 1);
                    if (title >= 0 && track >= 0) {
                        long key = SegmentKey.of(title, track, sequence);
                        sizes.accept(
                                sliver.matches() ? Sliver.key(key, Integer.parseInt(sliver.group(2))) : key,
                                attributes.size());
                    }
                }
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) {
                LOG.warn("cannot look at {}: {}", file, failure.toString());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult postVisitDirectory(Path folder, @Nullable IOException failure) throws IOException {
                folders.removeLast();
                if (failure == null && !folders.isEmpty() && isEmpty(folder)) {
                    Files.delete(folder);
                }
                return failure == null ? FileVisitResult.CONTINUE : visitFileFailed(folder, failure);
            }
        });
    }

    /** Deletes the title's half-written files, if they were last written before this time. Others may be writing. */
    public void deleteDrafts(int title, Instant before) throws IOException {
        for (int track : tracks(title)) {
            try (DirectoryStream<Path> drafts =
                    Files.newDirectoryStream(root.resolve(title + "/" + track), DurableFiles::isDraft)) {
                for (Path draft : drafts) {
                    deleteIfOlder(draft, before);
                }
            } catch (NoSuchFileException purged) {
                return;
            }
        }
    }

    public List<Integer> titles() throws IOException {
        return numbers(root, SegmentKey.MAX_TITLES - 1);
    }

    public List<Integer> tracks(int title) throws IOException {
        return numbers(root.resolve(Integer.toString(title)), SegmentKey.MAX_TRACKS - 1);
    }

    public List<Integer> sequences(int title, int track) throws IOException {
        return numbers(root.resolve(title + "/" + track), Integer.MAX_VALUE);
    }

    private Path path(long key) {
        return root.resolve(SegmentKey.format(key));
    }

    /** In rising order. */
    private static List<Integer> numbers(Path folder, int most) throws IOException {
        List<Integer> numbers = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder)) {
            entries.forEach(entry -> numbers.add(number(entry, most)));
        } catch (NoSuchFileException | NotDirectoryException e) {
            return List.of();
        }
        return numbers.stream().filter(number -> number >= 0).sorted().toList();
    }

    private static int number(Path entry, int most) {
        String name = String.valueOf(entry.getFileName());
        return NUMBER.matcher(name).matches() && Long.parseLong(name) <= most ? Integer.parseInt(name) : -1;
    }

    private static void deleteIfOlder(Path file, Instant than) throws IOException {
        try {
            if (Files.getLastModifiedTime(file).toInstant().isBefore(than)) {
                Files.delete(file);
            }
        } catch (NoSuchFileException e) {
            LOG.debug("{} was finished meanwhile", file, e);
        }
    }

    private static boolean isEmpty(Path folder) throws IOException {
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.findAny().isEmpty();
        }
    }

    /** Opens the file for each stretch, so that an abandoned upload leaves nothing to close. */
    private final class Cursor implements Supplier<@Nullable Stretch> {
        private final long key;
        private final int end;
        private final int stretchBytes;
        private final IntFunction<byte[]> arrays;
        private final byte[] signed = new byte[Manifest.BYTES];
        private final Supplier<List<byte[]>> trustedKeys;
        private @Nullable Manifest manifest;
        private @Nullable Checksums checksums;
        private int next;

        Cursor(
                long key,
                int first,
                int end,
                int stretchBytes,
                IntFunction<byte[]> arrays,
                Supplier<List<byte[]>> trustedKeys) {
            this.arrays = arrays;
            this.trustedKeys = trustedKeys;
            this.key = key;
            this.next = first;
            this.end = end;
            this.stretchBytes = stretchBytes;
        }

        @Override
        public @Nullable Stretch get() {
            try (InputStream in = Files.newInputStream(path(key))) {
                if (manifest == null) {
                    in.readNBytes(signed, 0, signed.length);
                    manifest = checkManifest();
                } else {
                    in.skipNBytes(signed.length);
                }
                Stretch stretch = manifest == null ? null : readChunks(in, manifest);
                if (stretch != null) {
                    return stretch;
                }
                LOG.warn("{} is damaged", path(key));
            } catch (NoSuchFileException e) {
                LOG.debug("{} is missing", path(key), e);
            } catch (IOException e) {
                LOG.warn("cannot read {}: {}", path(key), e.toString());
            }
            return null;
        }

        private @Nullable Manifest checkManifest() {
            List<byte[]> accepted = trustedKeys.get();
            Checksums kept = accepted.isEmpty() ? null : Checksums.read(path(key));
            Manifest vouched = kept != null && kept.vouchFor(accepted, signed) ? Manifest.parse(signed) : null;
            if (vouched == null || vouched.segment() != key || !verifier.takesEditionOf(vouched)) {
                return verifier.verify(signed, Sliver.segment(key));
            }
            checksums = kept;
            return vouched;
        }

        private @Nullable Stretch readChunks(InputStream in, Manifest known) throws IOException {
            int from = known.offset(next);
            int until = next + 1;
            while (until < end && known.offset(until + 1) - from <= stretchBytes) {
                until++;
            }
            int length = known.offset(until) - from;
            byte[] bytes = arrays.apply(length);
            in.skipNBytes(from - known.offset(Sliver.firstPiece(key)));
            for (int at = 0; at < length; at += READ_BYTES) {
                int wanted = Math.min(READ_BYTES, length - at);
                // The array may still hold these very bytes from an earlier read.
                if (in.readNBytes(bytes, at, wanted) < wanted) {
                    return null;
                }
            }
            for (; next < until; next++) {
                int at = known.offset(next) - from;
                boolean unchanged = checksums != null && checksums.matchChunk(known, next, bytes, at);
                if (!unchanged && !known.matchesChunk(next, bytes, at)) {
                    return null;
                }
            }
            return new Stretch(signed, known.size(), until, bytes, 0, length);
        }
    }
}
