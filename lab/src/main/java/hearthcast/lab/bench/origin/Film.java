package hearthcast.lab.bench.origin;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.daemon.SegmentFiles;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** The benchmark's files. Each is a window on one run of random bytes, so checking it is cheap. Thread-safe. */
final class Film {
    private static final double ZIPF = 0.9;

    private final int segmentBytes;
    private final byte[] noise;
    private final byte[][] manifests;
    private final double[] cumulative;

    /** There are twice so many files, of which the second half is never drawn, and so stays cold. */
    Film(int drawn, int segmentBytes) {
        this.segmentBytes = segmentBytes;
        noise = new byte[segmentBytes + 2 * drawn];
        ThreadLocalRandom.current().nextBytes(noise);
        manifests = new byte[2 * drawn][];
        cumulative = IntStream.rangeClosed(1, drawn)
                .mapToDouble(rank -> Math.pow(rank, -ZIPF))
                .toArray();
        Arrays.parallelPrefix(cumulative, Double::sum);
    }

    static long key(int file) {
        return SegmentKey.of(0, 0, file);
    }

    Title title() {
        Track track = new Track(segmentBytes / 500 + 1, segmentBytes, 4_000, manifests.length, Track.NONE);
        return new Title(0, "bench", List.of(track), false, 1, 0);
    }

    /** As an origin stores them, with their checksums, but not durably. */
    void write(Path segments, Signer signer) throws IOException {
        Files.createDirectories(Objects.requireNonNull(
                segments.resolve(SegmentKey.format(key(0))).getParent()));
        SegmentFiles stored =
                new SegmentFiles(segments, Verifier.of(signer.publicKey()), () -> List.of(signer.publicKey()));
        IntStream.range(0, manifests.length).parallel().forEach(file -> {
            byte[] content = Arrays.copyOfRange(noise, file, file + segmentBytes);
            manifests[file] = signer.sign(key(file), content).manifest();
            try {
                Files.write(
                        segments.resolve(SegmentKey.format(key(file))),
                        ByteBuffer.allocate(fileBytes())
                                .put(manifests[file])
                                .put(content)
                                .array());
                Objects.requireNonNull(stored.read(key(file)));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    int drawn() {
        return cumulative.length;
    }

    int fileBytes() {
        return Manifest.BYTES + segmentBytes;
    }

    int draw() {
        int found = Arrays.binarySearch(cumulative, ThreadLocalRandom.current().nextDouble(cumulative[drawn() - 1]));
        return found < 0 ? -found - 1 : found;
    }

    /** Whether the file has these bytes at this position. */
    boolean has(int file, int position, ByteBuffer bytes) {
        int head = Math.clamp(Manifest.BYTES - position, 0, bytes.remaining());
        int rest = bytes.remaining() - head;
        return position + bytes.remaining() <= fileBytes()
                && (head == 0
                        || bytes.slice(bytes.position(), head).equals(ByteBuffer.wrap(manifests[file], position, head)))
                && (rest == 0
                        || bytes.slice(bytes.position() + head, rest)
                                .equals(ByteBuffer.wrap(noise, file + position + head - Manifest.BYTES, rest)));
    }
}
