package hearthcast.hls.publish;

import hearthcast.BadInput;
import hearthcast.cluster.Sha256;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import hearthcast.hls.publish.Edition.Part;
import hearthcast.hls.publish.Reference.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The files of a live title that players may still ask for.
 *
 * <p>A segment's identity is its hash, not its name: a restarted encoder writes new pictures under old names. A name
 * that comes back with other bytes gets a new version, which its URI carries, so both can be in the window at once.
 */
final class LiveFiles {
    /** RFC 8216 keeps a segment available for about a window's length after it has left the playlist. */
    static final long RETENTION_MS = 120_000;

    /**
     * Schedulers spread only a live track's newest segments, so every late joiner would get an initialisation segment
     * from the origin. Small ones travel inside the index instead.
     */
    private static final int MAX_INLINE_BYTES = 16 << 10;

    /** Bytes that have been given a place in the title. */
    static final class Placed {
        private final Piece piece;
        private final byte[] sha256;
        private final int version;
        private long listedAtMs;

        private Placed(Piece piece, byte[] sha256, int version) {
            this.piece = piece;
            this.sha256 = sha256;
            this.version = version;
        }

        /** 0 for a name's first content. */
        int version() {
            return version;
        }

        void listedAt(long nowMs) {
            listedAtMs = nowMs;
        }
    }

    private final PackageFolder folder;

    /** By path, then version, then offset. */
    private final Map<String, NavigableMap<Integer, NavigableMap<Long, Placed>>> files = new HashMap<>();

    private final int[] nextSequence = new int[Layout.KEY_TRACK + 1];
    private final List<Part> unsent = new ArrayList<>();

    LiveFiles(PackageFolder folder) {
        this.folder = folder;
    }

    /** Reads the referenced bytes and, unless they already have a place, queues them on {@code mediaTrack} or their kind's. */
    Placed place(Reference reference, int mediaTrack) {
        byte[] content = read(reference);
        byte[] sha256 = Sha256.of(content);
        var versions = files.computeIfAbsent(reference.path(), _ -> new TreeMap<>(Map.of(0, new TreeMap<>())));
        int version = versions.lastKey();
        Map.Entry<Long, Placed> nearest =
                versions.lastEntry().getValue().lowerEntry(reference.offset() + Math.max(1, content.length));
        if (nearest != null
                && (nearest.getKey() == reference.offset()
                        || nearest.getValue().piece.end() > reference.offset())) {
            Placed known = nearest.getValue();
            if ((known.piece.track() == Layout.KEY_TRACK) != (reference.kind() == Kind.KEY)) {
                throw new BadInput(reference.where() + ": " + reference.path()
                        + " is both a key and media, and keys never go through peers");
            }
            if (known.piece.offset() == reference.offset() && Arrays.equals(known.sha256, sha256)) {
                return known;
            }
            version++;
        }
        Placed placed = new Placed(newPiece(reference, content, mediaTrack), sha256, version);
        versions.computeIfAbsent(version, _ -> new TreeMap<>()).put(reference.offset(), placed);
        return placed;
    }

    /** Whether the reference still leads to these bytes. */
    boolean matches(Reference reference, Placed placed) {
        return reference.offset() == placed.piece.offset() && Arrays.equals(Sha256.of(read(reference)), placed.sha256);
    }

    /** The segments placed since the last call, in order. */
    List<Part> takeUnsent() {
        List<Part> taken = List.copyOf(unsent);
        unsent.clear();
        return taken;
    }

    /** Forgets what no playlist has listed for a while, and returns the rest as the index names it. */
    Map<String, List<Piece>> retained(long nowMs) {
        Map<String, List<Piece>> retained = new HashMap<>();
        files.forEach((path, versions) -> {
            versions.values()
                    .forEach(pieces -> pieces.values().removeIf(placed -> nowMs - placed.listedAtMs > RETENTION_MS));
            versions.values().removeIf(Map::isEmpty);
            versions.descendingMap().forEach((version, placed) -> {
                List<Piece> pieces =
                        placed.values().stream().map(one -> one.piece).toList();
                retained.put(version == 0 ? path : Layout.versioned(path, version.toString()), pieces);
                retained.putIfAbsent(path, pieces);
            });
        });
        files.values().removeIf(Map::isEmpty);
        return retained;
    }

    private Piece newPiece(Reference reference, byte[] content, int mediaTrack) {
        if (content.length == 0 || (reference.kind() == Kind.ASSET && content.length <= MAX_INLINE_BYTES)) {
            int serial = nextSequence[Layout.INDEX_TRACK]++;
            return new Piece(reference.offset(), content.length, Layout.INDEX_TRACK, serial, content);
        }
        int track = switch (reference.kind()) {
            case KEY -> Layout.KEY_TRACK;
            case SEGMENT -> mediaTrack;
            case ASSET, PLAYLIST -> Layout.ASSET_TRACK;
        };
        int sequence = nextSequence[track]++;
        unsent.add(new Part(track, sequence, content.length, () -> content));
        return new Piece(reference.offset(), content.length, track, sequence);
    }

    private byte[] read(Reference reference) {
        if (reference.kind() == Kind.KEY) {
            return Edition.readKey(folder, reference);
        }
        long length = reference.length() == Reference.WHOLE
                ? folder.attributes(reference.path()).size()
                : reference.length();
        if (length > Layout.MAX_PIECE_BYTES) {
            throw new BadInput(
                    reference.where() + ": a live segment can have at most " + (Layout.MAX_PIECE_BYTES >> 20) + " MiB");
        }
        return folder.read(reference.path(), reference.offset(), (int) length);
    }
}
