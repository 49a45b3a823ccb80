package hearthcast.origin.format;

import static hearthcast.origin.format.Containers.PACKET_BYTES;
import static hearthcast.origin.format.Containers.PID;
import static hearthcast.origin.format.Containers.number;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.common.io.Crc;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a player takes to stay the same within one stream, and when a segment starts. Two rungs' segments with equal framings
 * can take each other's place although the player is not told. Each part is here because real players failed where it
 * differed (journal/late-choice.md), and formats that were not tried have none.
 */
public record Framing(List<String> parts) {
    /** Enough of a segment for its first picture and, after that, its first sound. */
    public static final int HEAD_BYTES = 2 << 20;

    private static final int H264 = 0x1b;
    private static final int AAC = 0x0f;
    private static final int METADATA = 0x15;
    private static final int LENGTH = 0xfff;

    /** An ADTS header's profile, sampling rate and channels, in its third and fourth bytes. */
    private static final int AAC_FORMAT = 0xfdc0;

    private static final Set<Long> USUAL_PROFILES = Set.of(66L, 77L, 100L);

    private static final Pattern PARAMETER_SET = Pattern.compile("\\x00\\x00\\x01[\\x27\\x47\\x67]");
    private static final Pattern KEY_FRAME = Pattern.compile("\\x00\\x00\\x01[\\x25\\x45\\x65]");

    /** That of a segment which begins with these bytes. Its initialisation is empty if it has none. */
    public static Optional<Framing> of(byte[] head, byte[] initialization) {
        List<String> parts = initialization.length > 0 ? FragmentFraming.of(head, initialization) : ofPackets(head);
        return parts.isEmpty() || parts.contains("") ? Optional.empty() : Optional.of(new Framing(parts));
    }

    /** With one more thing that has to be the same. */
    public Framing and(String part) {
        List<String> more = new ArrayList<>(parts);
        more.add(part);
        return new Framing(more);
    }

    public int checksum() {
        return Crc.of(String.join("\n", parts).getBytes(ISO_8859_1));
    }

    /** H.264's profiles up to High all have 8 bits and the same chroma. */
    static String ofProfile(long profile) {
        return USUAL_PROFILES.contains(profile) ? "usual" : Long.toString(profile);
    }

    /** The streams of the last programme in the tables (ISO/IEC 13818-1, 2.4.4). HLS allows only one. */
    private static List<String> ofPackets(byte[] head) {
        byte[] programmes = firstUnit(head, 0);
        int mapPid = (int) number(programmes, Math.max(0, tableEnd(programmes) - 2), 2) & PID;
        byte[] map = firstUnit(head, mapPid);
        List<String> parts = new ArrayList<>();
        for (int at = 13 + length(map, 11); at + 5 <= tableEnd(map); at += 5 + length(map, at + 3)) {
            int pid = (int) number(map, at + 1, 2) & PID;
            String stream = ofStream(map[at], firstUnit(head, pid));
            parts.add(stream.isEmpty() ? "" : mapPid + " " + pid + " " + stream);
        }
        return parts;
    }

    private static String ofStream(int type, byte[] pes) {
        int payload = 9 + (int) number(pes, 8, 1);
        // When it is shown or heard, and when decoded. A rung without B-frames is decoded later than one with them.
        long flags = number(pes, 7, 1);
        boolean isTimed = (flags & 0x80) != 0;
        String times = number(pes, 9, 5) + " " + ((flags & 0x40) == 0 ? 0 : number(pes, 14, 5));
        return switch (type) {
            case H264 -> {
                String text = new String(pes, ISO_8859_1);
                Matcher parameters = PARAMETER_SET.matcher(text);
                yield isTimed && parameters.find() && KEY_FRAME.matcher(text).find()
                        ? "H.264 " + ofProfile(number(pes, parameters.end(), 1)) + " " + times
                        : "";
            }
            case AAC ->
                isTimed && number(pes, payload, 2) >> 4 == 0xfff
                        ? "AAC " + (number(pes, payload + 2, 2) & AAC_FORMAT) + " " + times
                        : "";
            case METADATA -> "ID3";
            default -> "";
        };
    }

    /** Where a table's entries end and its checksum begins. It is 0 unless the table follows its pointer at once. */
    private static int tableEnd(byte[] unit) {
        return number(unit, 0, 1) == 0 ? Math.min(unit.length, length(unit, 2)) : 0;
    }

    private static int length(byte[] table, int at) {
        return (int) number(table, at, 2) & LENGTH;
    }

    /** The first table or PES packet on this PID. Empty if the stream begins in the middle of one. */
    private static byte[] firstUnit(byte[] stream, int pid) {
        ByteArrayOutputStream unit = new ByteArrayOutputStream();
        for (int at = 0; at + PACKET_BYTES <= stream.length && stream[at] == Containers.SYNC; at += PACKET_BYTES) {
            int payload = Containers.payloadAt(stream, at);
            if ((((stream[at + 1] << 8) | (stream[at + 2] & 0xff)) & PID) == pid && payload < at + PACKET_BYTES) {
                if (Containers.startsUnit(stream, at) != (unit.size() == 0)) {
                    break;
                }
                unit.write(stream, payload, at + PACKET_BYTES - payload);
            }
        }
        return unit.toByteArray();
    }
}
