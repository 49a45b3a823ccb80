package hearthcast.origin.format;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a segment's framing shows: MPEG-TS (ISO/IEC 13818-1), ISO BMFF (ISO/IEC 14496-12) and packed audio (RFC 8216, 3.4).
 * One that is encrypted, or of another format, shows nothing.
 */
public final class Containers {
    static final int PACKET_BYTES = 188;
    static final byte SYNC = 0x47;
    static final int PID = 0x1fff;
    private static final int PACKETS_CHECKED = 3;
    private static final int BOX_HEAD_BYTES = 8;
    private static final Set<String> FRAGMENT_BOXES = Set.of("styp", "sidx", "emsg", "prft", "moof");
    private static final Set<String> FILE_BOXES = Set.of("ftyp", "moov", "free", "skip", "uuid");

    /** WebM's header and cluster, and the ID3 tag that packed audio begins with. */
    private static final Pattern OTHER_START = Pattern.compile("\\x1aE\\xdf\\xa3|\\x1fC\\xb6u|ID3[\\x02-\\x04]\\x00");

    private static final String AUDIO_TIMESTAMP = "com.apple.streaming.transportStreamTimestamp\0";
    private static final long TICKS_PER_MS = 90;

    /** A transport stream's timestamps tell its length only to within a packet of sound, or a tenth if that is rounded. */
    private static final int PACKETS_ERROR_MS = 200;

    /** A transport stream's clock has 33 bits. */
    private static final long WRAP_MS = (1L << 33) / TICKS_PER_MS;

    /** Its content lies from {@code start} to before {@code end}, which may be past the bytes. */
    record Box(byte[] bytes, String type, int start, long end) {
        static Box of(byte[] file) {
            return new Box(file, "", 0, file.length);
        }

        /** Up to one that runs to the end, or whose size has another form, which is left out. */
        List<Box> children() {
            List<Box> children = new ArrayList<>();
            for (long at = start; at + BOX_HEAD_BYTES <= Math.min(end, bytes.length); ) {
                long size = number(bytes, (int) at, Integer.BYTES);
                if (size < BOX_HEAD_BYTES) {
                    break;
                }
                children.add(new Box(bytes, typeAt(bytes, (int) at), (int) at + BOX_HEAD_BYTES, at + size));
                at += size;
            }
            return children;
        }

        Stream<Box> find(String... path) {
            Stream<Box> found = Stream.of(this);
            for (String step : path) {
                found = found.flatMap(box -> box.children().stream()).filter(box -> box.type.equals(step));
            }
            return found;
        }

        /** A field of the first such box, or -1. Version 1 of a box has wider times, which moves or widens it. */
        long field(int at, int wideAt, int wideBytes, String... path) {
            return find(path)
                    .mapToLong(box -> number(bytes, box.start, 1) == 1
                            ? number(bytes, box.start + wideAt, wideBytes)
                            : number(bytes, box.start + at, Integer.BYTES))
                    .findFirst()
                    .orElse(-1);
        }
    }

    private Containers() {}

    /** Whether it ends inside a packet of a transport stream, inside a box of an MP4, or before a fragment's samples. */
    public static boolean isCutShort(byte[] segment) {
        if (hasPackets(segment, PACKETS_CHECKED + 1)) {
            return segment.length % PACKET_BYTES != 0;
        }
        List<Box> boxes =
                FRAGMENT_BOXES.contains(typeAt(segment, 0)) ? Box.of(segment).children() : List.of();
        if (boxes.isEmpty() || boxes.getLast().end + BOX_HEAD_BYTES <= segment.length) {
            return false; // A box runs to the end, or its size has another form.
        }
        return boxes.getLast().end != segment.length || FRAGMENT_BOXES.contains(boxes.getLast().type);
    }

    /** How many an MP4 has. */
    public static long fragments(byte[] segment) {
        return Box.of(segment).find("moof").count();
    }

    /**
     * Whether its timestamps show that it plays for less than this.
     *
     * @param initialization has an MP4's timescale; may be empty
     */
    public static boolean fallsShort(byte[] segment, Supplier<byte[]> initialization, int durationMs) {
        if (!hasPackets(segment, PACKETS_CHECKED)) {
            return fragments(segment) > 0 && Fragments.fallShort(segment, initialization.get(), durationMs);
        }
        Map<Long, NavigableSet<Long>> streams = new HashMap<>();
        for (int at = 0; at + PACKET_BYTES <= segment.length; at += PACKET_BYTES) {
            long ticks = packetTime(segment, at);
            if (ticks >= 0) {
                streams.computeIfAbsent(number(segment, at + 1, 2) & PID, _ -> new TreeSet<>())
                        .add(ticks / TICKS_PER_MS);
            }
        }
        return streams.values().stream()
                        .filter(times -> times.size() > 1)
                        .mapToLong(times -> (times.last() - times.first()) * times.size() / (times.size() - 1))
                        .max()
                        .orElse(durationMs)
                < durationMs - Math.max(PACKETS_ERROR_MS, durationMs / 10);
    }

    /**
     * The first timestamp of a segment's sound or pictures.
     *
     * @param initialization has an MP4's timescale; may be empty
     */
    public static OptionalLong startMs(byte[] segment, byte[] initialization) {
        long ms;
        if (hasPackets(segment, PACKETS_CHECKED)) {
            ms = Math.floorDiv(packetsStart(segment), TICKS_PER_MS);
        } else if (beginsWithBox(segment)) {
            Box header = Box.of(initialization.length > 0 ? initialization : segment);
            ms = Box.of(segment)
                    .find("moof")
                    .mapToLong(one -> fragmentStartMs(one, header))
                    .findFirst()
                    .orElse(-1);
        } else {
            String head = text(segment, Format.MAX_HEAD_BYTES);
            int at = head.startsWith("ID3") ? head.indexOf(AUDIO_TIMESTAMP) : -1;
            ms = at < 0 ? -1 : Math.floorDiv(number(segment, at + AUDIO_TIMESTAMP.length(), Long.BYTES), TICKS_PER_MS);
        }
        return ms < 0 ? OptionalLong.empty() : OptionalLong.of(ms);
    }

    /** How far two such timestamps are apart, though one may have wrapped. */
    public static long apartMs(long oneMs, long otherMs) {
        return Math.abs(sinceMs(oneMs, otherMs));
    }

    /** The same, but below 0 if the second comes first. */
    public static long sinceMs(long earlierMs, long laterMs) {
        return Math.floorMod(laterMs - earlierMs + WRAP_MS / 2, WRAP_MS) - WRAP_MS / 2;
    }

    static boolean isContainer(byte[] head) {
        return hasPackets(head, PACKETS_CHECKED)
                || beginsWithBox(head)
                || OTHER_START.matcher(text(head, BOX_HEAD_BYTES)).lookingAt();
    }

    private static boolean hasPackets(byte[] bytes, int count) {
        return bytes.length > (count - 1) * PACKET_BYTES
                && IntStream.range(0, count).allMatch(at -> bytes[at * PACKET_BYTES] == SYNC);
    }

    private static boolean beginsWithBox(byte[] bytes) {
        return FRAGMENT_BOXES.contains(typeAt(bytes, 0)) || FILE_BOXES.contains(typeAt(bytes, 0));
    }

    /** The presentation time in the first PES header of sound or pictures, or -1. Timed metadata has a clock of its own. */
    private static long packetsStart(byte[] stream) {
        return IntStream.range(0, stream.length / PACKET_BYTES)
                .mapToLong(packet -> packetTime(stream, packet * PACKET_BYTES))
                .filter(time -> time >= 0)
                .findFirst()
                .orElse(-1);
    }

    private static long packetTime(byte[] stream, int at) {
        int pes = payloadAt(stream, at);
        long startCode = startsUnit(stream, at) && pes + 14 <= at + PACKET_BYTES ? number(stream, pes, 4) : 0;
        if (startCode < 0x1c0 || startCode > 0x1ef || (stream[pes + 7] & 0x80) == 0) {
            return -1;
        }
        long marked = number(stream, pes + 9, 5); // 3, 15 and 15 bits, each followed by a marker.
        return ((marked >> 33 & 0x7) << 30) | ((marked >> 17 & 0x7fff) << 15) | (marked >> 1 & 0x7fff);
    }

    static boolean startsUnit(byte[] stream, int packet) {
        return (stream[packet + 1] & 0x40) != 0;
    }

    static int payloadAt(byte[] stream, int packet) {
        boolean hasAdaptation = (stream[packet + 3] & 0x20) != 0;
        return packet + 4 + (hasAdaptation ? 1 + Byte.toUnsignedInt(stream[packet + 4]) : 0);
    }

    private static long trackOf(Box fragment) {
        return fragment.field(4, 4, 4, "traf", "tfhd");
    }

    private static long fragmentStartMs(Box fragment, Box initialization) {
        long track = trackOf(fragment);
        long ticks = fragment.field(4, 4, 8, "traf", "tfdt");
        return initialization
                .find("moov", "trak")
                .filter(one -> one.field(12, 20, 4, "tkhd") == track)
                .mapToLong(one -> one.field(12, 20, 4, "mdia", "mdhd"))
                .filter(timescale -> timescale > 0 && ticks >= 0)
                .map(timescale -> (long) ((double) ticks * 1000 / (double) timescale))
                .findFirst()
                .orElse(-1);
    }

    /** Big-endian, or -1 if the bytes end sooner. */
    static long number(byte[] bytes, int at, int length) {
        return at > bytes.length - length
                ? -1
                : ByteBuffer.allocate(Long.BYTES)
                        .put(Long.BYTES - length, bytes, at, length)
                        .getLong();
    }

    static String typeAt(byte[] bytes, int box) {
        return bytes.length - box < BOX_HEAD_BYTES ? "" : new String(bytes, box + 4, 4, ISO_8859_1);
    }

    private static String text(byte[] bytes, int most) {
        return new String(bytes, 0, Math.min(bytes.length, most), ISO_8859_1);
    }
}
