package hearthcast.origin.host;

import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.SegmentKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/**
 * The links of in-place titles, under {@code TITLE/links}. A file {@code TRACK-BLOCK} holds those of 64 consecutive
 * segments, since a file each would cost six times the disk, and {@code permit} holds the title's hosts and headers.
 *
 * <p>A file is 64 bits that say which links it has, so that taking stock reads no more, and then gzipped JSON. A file
 * that fails its check is deleted, and so becomes something to repair. One that cannot be read counts as missing, and stays
 * until it is replaced, since the fault may pass. Every call blocks, and the caller lets only one thread at a time at a title.
 */
final class LinkFiles {
    private static final Logger LOG = LoggerFactory.getLogger(LinkFiles.class);
    private static final Pattern BLOCK_NAME = Pattern.compile("([0-9]{1,3})-([0-9]{1,8})");
    private static final String PERMIT = "permit";

    private record Stored<T>(long mask, T value) {}

    private final Path root;

    /** Those whose last reading failed, which their first bytes need not show. */
    private final Set<Path> unreadable = ConcurrentHashMap.newKeySet();

    LinkFiles(Path root) {
        this.root = root;
    }

    Links.@Nullable Permit permit(int title) throws IOException {
        Stored<Links.Permit> stored = read(folder(title).resolve(PERMIT), Links.Permit.class);
        return stored == null ? null : stored.value;
    }

    void write(int title, Links.Permit permit) throws IOException {
        write(folder(title).resolve(PERMIT), 0, permit);
    }

    /** Those of the keys that have a link. Their signatures are not checked. */
    SortedMap<Long, SourceLink> read(Collection<Long> keys) throws IOException {
        SortedMap<Long, SourceLink> links = new TreeMap<>();
        for (long block : keys.stream().map(LinkFiles::block).collect(Collectors.toSet())) {
            links.putAll(readBlock(block));
        }
        links.keySet().retainAll(new TreeSet<>(keys));
        return links;
    }

    /** In place of any links under the same keys. */
    void write(Collection<SourceLink> links) throws IOException {
        for (Map.Entry<Long, List<SourceLink>> block : links.stream()
                .collect(Collectors.groupingBy(link -> block(link.key())))
                .entrySet()) {
            SortedMap<Long, SourceLink> merged = readBlock(block.getKey());
            block.getValue().forEach(link -> merged.put(link.key(), link));
            write(path(block.getKey()), mask(merged.keySet()), merged.values());
        }
    }

    /** Deletes each file that has no link to keep, and the permit with the last. */
    void deleteUnless(int title, Predicate<SourceLink> isKept) throws IOException {
        for (long block : blocks(title)) {
            if (readBlock(block).values().stream().noneMatch(isKept)) {
                Files.deleteIfExists(path(block));
            }
        }
        if (blocks(title).isEmpty()) {
            Files.deleteIfExists(folder(title).resolve(PERMIT));
        }
    }

    /** None while the permit is lost, since they could not be followed. */
    NavigableSet<Long> keys(int title) throws IOException {
        NavigableSet<Long> keys = new TreeSet<>();
        for (long block : permit(title) == null ? List.<Long>of() : blocks(title)) {
            try (InputStream in = Files.newInputStream(path(block))) {
                long mask = unreadable.contains(path(block)) ? 0 : maskOf(in.readNBytes(Long.BYTES));
                for (; mask != 0; mask &= mask - 1) {
                    keys.add(block + Long.numberOfTrailingZeros(mask));
                }
            } catch (IOException e) {
                onUnreadable(path(block), e);
            }
        }
        return keys;
    }

    /** From gzip's own checksums, so that it reads no more than taking stock does. */
    long digest(int title) throws IOException {
        long digest = 0;
        for (long block : blocks(title)) {
            try (InputStream in = Files.newInputStream(path(block))) {
                in.skipNBytes(Math.max(0, Files.size(path(block)) - Long.BYTES));
                digest += Long.rotateLeft(maskOf(in.readNBytes(Long.BYTES)), (int) (block / Long.SIZE));
            } catch (IOException e) {
                onUnreadable(path(block), e);
            }
        }
        return digest;
    }

    /** The first key of each file. */
    List<Long> blocks(int title) throws IOException {
        List<Long> blocks = new ArrayList<>();
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(folder(title))) {
            for (Path entry : entries) {
                Matcher name = BLOCK_NAME.matcher(String.valueOf(entry.getFileName()));
                if (name.matches()) {
                    blocks.add(SegmentKey.of(
                            title, Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2)) * Long.SIZE));
                }
            }
        } catch (NoSuchFileException e) {
            return List.of();
        }
        return blocks;
    }

    SortedMap<Long, SourceLink> readBlock(long block) throws IOException {
        SortedMap<Long, SourceLink> links = new TreeMap<>();
        Stored<SourceLink[]> stored = read(path(block), SourceLink[].class);
        if (stored != null) {
            Arrays.stream(stored.value).forEach(link -> links.put(link.key(), link));
            if (stored.mask != mask(links.keySet()) || links.keySet().stream().anyMatch(key -> block(key) != block)) {
                discard(path(block));
                links.clear();
            }
        }
        return links;
    }

    private <T> @Nullable Stored<T> read(Path file, Class<T> type) throws IOException {
        byte[] bytes;
        try {
            bytes = Files.readAllBytes(file);
            unreadable.remove(file);
        } catch (NoSuchFileException e) {
            return null;
        } catch (IOException e) {
            onUnreadable(file, e);
            return null;
        }
        try (InputStream json = new GZIPInputStream(new ByteArrayInputStream(bytes, Long.BYTES, bytes.length))) {
            return new Stored<>(maskOf(bytes), Json.MAPPER.readValue(json.readAllBytes(), type));
        } catch (IOException | JacksonException e) {
            discard(file);
            return null;
        }
    }

    private void write(Path file, long mask, Object value) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(packed)) {
            out.write(Json.MAPPER.writeValueAsBytes(value));
        }
        DurableFiles.write(file, ByteBuffer.allocate(Long.BYTES).putLong(mask).array(), packed.toByteArray());
        unreadable.remove(file);
    }

    private void onUnreadable(Path file, IOException cause) {
        if (unreadable.add(file)) {
            LOG.warn("cannot read {}: {}", file, cause.toString());
        }
    }

    private static void discard(Path file) throws IOException {
        LOG.warn("{} is damaged", file);
        Files.deleteIfExists(file);
    }

    private static long maskOf(byte[] head) {
        return head.length < Long.BYTES ? 0 : ByteBuffer.wrap(head).getLong();
    }

    private static long mask(Collection<Long> keys) {
        return keys.stream().mapToLong(key -> 1L << (key % Long.SIZE)).sum();
    }

    private static long block(long key) {
        return key - key % Long.SIZE;
    }

    private Path path(long block) {
        return folder(SegmentKey.title(block))
                .resolve(SegmentKey.track(block) + "-" + SegmentKey.sequence(block) / Long.SIZE);
    }

    private Path folder(int title) {
        return root.resolve(title + "/links");
    }
}
