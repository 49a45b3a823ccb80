package hearthcast.client.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.client.index.StatedStretch.Bytes;
import hearthcast.client.index.StatedStretch.Segment;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Everything that a home needs to know about a title. It travels as a signed segment, like the video.
 *
 * @param entry the path of the playlist that was published
 * @param playlists the text of each playlist, by path
 * @param files the pieces of every other file, in order of offset, by path
 * @param rungs the variants that a player chooses among, lowest first
 * @param hasEnded whether its publisher has told players that it is over
 * @param writtenMs by a live publisher's calendar, or 0
 * @param orders by track, how each rendition on demand is played. Empty in the formats before the third.
 * @param hasDeltas whether it and the later ones of its edition can be had by {@link IndexDeltas}
 * @param notes by subject, what a live publisher leaves for one that carries its programme on. Homes read only those named below.
 * @param pages what a long live title keeps outside it
 */
public record TitleIndex(
        String entry,
        Map<String, String> playlists,
        Map<String, List<Piece>> files,
        List<Rung> rungs,
        boolean hasEnded,
        long writtenMs,
        Map<Integer, List<StatedStretch>> orders,
        boolean hasDeltas,
        Map<String, String> notes,
        Pages pages) {
    /** Before a playlist's path, the subject of the note that it is {@link #promising}. */
    public static final String PROMISE_NOTE = "promises ";

    /** Before an MPD's path: the two ends of the stretch of its timeline that has yet to be read. The first is -1 after a late start. */
    public static final String OWED_NOTE = "owed ";

    /** Before a media playlist's path: its last segment came with an end that is being held back. */
    public static final String ENDING_NOTE = "ending ";

    /** Before the path of an MPD that has ended: its root element as it was while it ran. */
    public static final String RUNNING_NOTE = "running ";

    /**
     * Before the path of a manifest whose past has been renumbered or has grown: the id of its present <em>start</em>. Only players
     * that joined under that id get its text.
     */
    public static final String START_NOTE = "start ";

    /** Likewise: the text for all who joined earlier, which goes on from what they have had. */
    public static final String SEQUEL_NOTE = "sequel ";

    /**
     * Likewise, while a playlist's sequel has nothing after its leap: when the index was written that it is from. A home that has a later
     * one of an earlier edition keeps its players on that.
     */
    public static final String WAITING_NOTE = "waiting ";

    /** Of a programme that began while its channel's last index was out of reach, and has yet to get that past back. */
    public static final String PROLOGUE_NOTE = "prologue";

    private static final int FIRST_FORMAT = 1;

    /**
     * Each format adds to the end of the one before. Readers ignore what follows the fields that they know, so a new field
     * needs a new format only if they must not do without it.
     */
    private static final int FORMAT = 3;

    /** Only an index that has pages is written in this, so that homes of 0.6.0 can read all others. */
    private static final int PAGED_FORMAT = 4;

    /** Before the third format, an order of play was a text under this name and its track's number. */
    public static final String EARLIER_ORDERS = "hearthcast-order//";

    private static final int HAS_INLINE = 1;
    private static final int HAS_CHECKSUM = 2;
    private static final int HAS_EDITION = 4;

    /** A segment with a short name takes about 60 bytes in an index, and 240 as objects and links. */
    public static final int HEAP_PER_BYTE = 4;

    /** A rung's last byte. Earlier readers take any but 0 to say that it has a lower one. */
    private static final int HAS_LOWER = 1;

    private static final int SEAMLESS = 2;

    /**
     * A variant's track, its declared bandwidth, and whether its ladder has a rung below it.
     *
     * @param isSeamless whether a segment of any rung below can take the place of its own, though the player is not told
     */
    public record Rung(int track, int kbps, boolean hasLower, boolean isSeamless) {
        public Rung(int track, int kbps, boolean hasLower) {
            this(track, kbps, hasLower, false);
        }
    }

    /** As the formats before the third have it, where only a manifest's text shows the end. */
    public TitleIndex(String entry, Map<String, String> playlists, Map<String, List<Piece>> files, List<Rung> rungs) {
        this(entry, playlists, files, rungs, playlists.values().stream().anyMatch(TitleIndex::isEnded), 0, Map.of());
    }

    /** One without deltas or notes. */
    public TitleIndex(
            String entry,
            Map<String, String> playlists,
            Map<String, List<Piece>> files,
            List<Rung> rungs,
            boolean hasEnded,
            long writtenMs,
            Map<Integer, List<StatedStretch>> orders) {
        this(entry, playlists, files, rungs, hasEnded, writtenMs, orders, false, Map.of());
    }

    /** One without pages. */
    public TitleIndex(
            String entry,
            Map<String, String> playlists,
            Map<String, List<Piece>> files,
            List<Rung> rungs,
            boolean hasEnded,
            long writtenMs,
            Map<Integer, List<StatedStretch>> orders,
            boolean hasDeltas,
            Map<String, String> notes) {
        this(entry, playlists, files, rungs, hasEnded, writtenMs, orders, hasDeltas, notes, Pages.NONE);
    }

    /** The same with more or less of it in pages. */
    public TitleIndex with(
            Map<String, String> playlists, Map<String, List<Piece>> files, Map<String, String> notes, Pages pages) {
        return new TitleIndex(entry, playlists, files, rungs, hasEnded, writtenMs, orders, hasDeltas, notes, pages);
    }

    /** Of every segment that it needs, as the index of this edition: its files, its pages, and theirs. Some may come twice. */
    public LongStream keys(int edition) {
        return LongStream.concat(
                Stream.concat(files.values().stream().flatMap(List::stream), pages.pieces())
                        .filter(piece -> piece.inline() == null)
                        .mapToLong(piece -> piece.key(edition)),
                pages.keys());
    }

    /** The index of edition {@code id}, for a later edition to carry on from. */
    public TitleIndex inheritedFrom(int id) {
        Map<String, List<Piece>> inherited = new HashMap<>(files);
        inherited.replaceAll((_, pieces) ->
                pieces.stream().map(piece -> piece.inheritedFrom(id)).toList());
        return with(playlists, inherited, notes, pages);
    }

    /** The paths of the live playlists that list older segments which their publisher has yet to read. */
    public List<String> promising() {
        return playlists.keySet().stream()
                .filter(path -> notes.containsKey(PROMISE_NOTE + path))
                .toList();
    }

    /** Whether its publisher had yet to read some of what its encoder lists behind the edge. */
    public boolean owesPast() {
        return !promising().isEmpty() || notes.keySet().stream().anyMatch(note -> note.startsWith(OWED_NOTE));
    }

    /** Whether a gateway serves the same published files from both. For titles on demand. */
    public boolean servesTheSameAs(TitleIndex earlier) {
        return entry.equals(earlier.entry)
                && playlists.equals(earlier.manifests())
                && files.equals(earlier.files)
                && ladder().equals(earlier.ladder());
    }

    /** The {@link #playlists}, without what an earlier format kept among them. */
    public Map<String, String> manifests() {
        Map<String, String> texts = new HashMap<>(playlists);
        texts.keySet().removeIf(path -> path.startsWith(EARLIER_ORDERS));
        return texts;
    }

    private List<Rung> ladder() {
        return rungs.stream()
                .map(rung -> new Rung(rung.track, rung.kbps, rung.hasLower))
                .toList();
    }

    /** Whether one of the {@link #playlists} is a DASH manifest. */
    public static boolean isMpd(String text) {
        return text.startsWith("<");
    }

    /** A format byte, then the deflated fields. Equal indexes give equal bytes. */
    public byte[] toBytes() {
        return pack(toFields());
    }

    /** Deflates all but the format byte. */
    public static byte[] pack(byte[] fields) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(fields[0]);
        try (var out = new DeflaterOutputStream(bytes)) {
            out.write(fields, 1, fields.length - 1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Undoes {@link #pack}. Fails if that gives more than {@code mostBytes}. */
    public static byte[] unpack(byte[] bytes, long mostBytes) throws IOException {
        var format = new ByteArrayInputStream(new byte[] {(byte) format(bytes)});
        try (var in = new SequenceInputStream(
                format, new InflaterInputStream(new ByteArrayInputStream(bytes, 1, bytes.length)))) {
            byte[] fields = in.readNBytes(Math.clamp(mostBytes, 0, Integer.MAX_VALUE));
            if (in.read() >= 0) {
                throw new IOException("it lists more segments than this box has memory for");
            }
            return fields;
        }
    }

    /** The format byte and the fields, not deflated. */
    public byte[] toFields() {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bytes.write(pages.isEmpty() ? FORMAT : PAGED_FORMAT);
        try (var out = new DataOutputStream(bytes)) {
            writeText(out, entry);
            writeTexts(out, playlists);
            out.writeInt(files.size());
            for (var file : new TreeMap<>(files).entrySet()) {
                writeText(out, file.getKey());
                out.writeInt(file.getValue().size());
                for (Piece piece : file.getValue()) {
                    writePiece(out, piece);
                }
            }
            out.writeInt(rungs.size());
            for (Rung rung : rungs) {
                out.writeByte(rung.track);
                out.writeInt(rung.kbps);
                out.writeByte(rung.isSeamless ? SEAMLESS : rung.hasLower ? HAS_LOWER : 0);
            }
            out.writeBoolean(hasEnded);
            out.writeLong(writtenMs);
            out.writeInt(orders.size());
            for (var order : new TreeMap<>(orders).entrySet()) {
                out.writeByte(order.getKey());
                writeOrder(out, order.getValue());
            }
            boolean writesNotes = !notes.isEmpty() || !pages.isEmpty();
            if (hasDeltas || writesNotes) {
                out.writeBoolean(hasDeltas);
            }
            if (writesNotes) {
                out.writeBoolean(true);
                writeTexts(out, notes);
            }
            if (!pages.isEmpty()) {
                pages.write(out);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Reads bytes that have been verified as the publisher's. Fails if they are no index, or one of a later format. */
    public static TitleIndex fromBytes(byte[] bytes) throws IOException {
        return fromFields(unpack(bytes, Integer.MAX_VALUE));
    }

    /** The same for what {@link #toFields} gave. */
    public static TitleIndex fromFields(byte[] fields) throws IOException {
        int format = format(fields);
        try (var in = new DataInputStream(new ByteArrayInputStream(fields, 1, fields.length))) {
            String entry = readText(in);
            Map<String, String> playlists = readTexts(in);
            Map<String, List<Piece>> files = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                files.put(readText(in), readPieces(in));
            }
            List<Rung> rungs = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                int track = in.readUnsignedByte();
                int kbps = in.readInt();
                int below = in.readUnsignedByte();
                rungs.add(new Rung(track, kbps, below != 0, below == SEAMLESS));
            }
            if (format < FORMAT) {
                return new TitleIndex(entry, playlists, files, rungs);
            }
            boolean hasEnded = in.readBoolean();
            long writtenMs = in.readLong();
            Map<Integer, List<StatedStretch>> orders = new HashMap<>();
            for (int left = in.readInt(); left > 0; left--) {
                orders.put(in.readUnsignedByte(), readOrder(in));
            }
            boolean hasDeltas = in.read() > 0;
            Map<String, String> notes = in.read() > 0 ? readTexts(in) : Map.of();
            Pages pages = format == PAGED_FORMAT ? Pages.read(in) : Pages.NONE;
            return new TitleIndex(entry, playlists, files, rungs, hasEnded, writtenMs, orders, hasDeltas, notes, pages);
        }
    }

    private static int format(byte[] bytes) throws IOException {
        int format = bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
        if (format < FIRST_FORMAT || format > PAGED_FORMAT) {
            throw new IOException("index format " + format + " is unknown to this version");
        }
        return format;
    }

    public static boolean isEnded(String manifest) {
        return isMpd(manifest) ? manifest.contains(" type=\"static\"") : manifest.endsWith("#EXT-X-ENDLIST\n");
    }

    /** Each number is written as the step from the last, which deflates to next to nothing. */
    private static void writeOrder(DataOutputStream out, List<StatedStretch> order) throws IOException {
        out.writeInt(order.size());
        for (StatedStretch stretch : order) {
            writeText(out, stretch.initialization().file());
            out.writeLong(stretch.initialization().from());
            out.writeLong(stretch.initialization().to());
            out.writeInt(stretch.segments().size());
            int last = 0;
            for (Segment segment : stretch.segments()) {
                out.writeByte(segment.track());
                out.writeInt(segment.sequence() - last);
                last = segment.sequence();
            }
            out.writeLong(stretch.startMs());
            out.writeLong(stretch.endMs());
            out.writeLong(stretch.mediaStartMs());
            out.writeBoolean(stretch.goesOn());
        }
    }

    private static List<StatedStretch> readOrder(DataInputStream in) throws IOException {
        List<StatedStretch> order = new ArrayList<>();
        for (int stretches = in.readInt(); stretches > 0; stretches--) {
            Bytes initialization = new Bytes(readText(in), in.readLong(), in.readLong());
            List<Segment> segments = new ArrayList<>();
            for (int left = in.readInt(); left > 0; left--) {
                int last = segments.isEmpty() ? 0 : segments.getLast().sequence();
                segments.add(new Segment(in.readUnsignedByte(), last + in.readInt()));
            }
            order.add(new StatedStretch(
                    initialization, segments, in.readLong(), in.readLong(), in.readLong(), in.readBoolean()));
        }
        return order;
    }

    static void writePiece(DataOutputStream out, Piece piece) throws IOException {
        out.writeLong(piece.offset());
        out.writeInt(piece.length());
        out.writeByte(piece.track());
        out.writeInt(piece.sequence());
        byte[] inline = piece.inline();
        out.writeByte(flags(piece));
        if (piece.checksum() != Piece.UNCHECKED) {
            out.writeInt((int) piece.checksum());
        }
        if (piece.edition() != Piece.OWN) {
            out.writeInt(piece.edition());
        }
        if (inline != null) {
            out.write(inline);
        }
    }

    private static int flags(Piece piece) {
        return (piece.inline() == null ? 0 : HAS_INLINE)
                | (piece.checksum() == Piece.UNCHECKED ? 0 : HAS_CHECKSUM)
                | (piece.edition() == Piece.OWN ? 0 : HAS_EDITION);
    }

    private static List<Piece> readPieces(DataInputStream in) throws IOException {
        List<Piece> pieces = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            pieces.add(readPiece(in));
        }
        return List.copyOf(pieces);
    }

    static Piece readPiece(DataInputStream in) throws IOException {
        long offset = in.readLong();
        int length = in.readInt();
        int track = in.readUnsignedByte();
        int sequence = in.readInt();
        int flags = in.readUnsignedByte();
        long checksum = (flags & HAS_CHECKSUM) == 0 ? Piece.UNCHECKED : Integer.toUnsignedLong(in.readInt());
        int edition = (flags & HAS_EDITION) == 0 ? Piece.OWN : in.readInt();
        byte[] inline = (flags & HAS_INLINE) == 0 ? null : in.readNBytes(length);
        return new Piece(offset, length, edition, track, sequence, checksum, inline);
    }

    private static void writeTexts(DataOutputStream out, Map<String, String> texts) throws IOException {
        out.writeInt(texts.size());
        for (var text : new TreeMap<>(texts).entrySet()) {
            writeText(out, text.getKey());
            writeText(out, text.getValue());
        }
    }

    private static Map<String, String> readTexts(DataInputStream in) throws IOException {
        Map<String, String> texts = new HashMap<>();
        for (int left = in.readInt(); left > 0; left--) {
            texts.put(readText(in), readText(in));
        }
        return texts;
    }

    static void writeText(DataOutputStream out, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        out.writeInt(bytes.length);
        out.write(bytes);
    }

    static String readText(DataInputStream in) throws IOException {
        return new String(in.readNBytes(in.readInt()), UTF_8);
    }
}
