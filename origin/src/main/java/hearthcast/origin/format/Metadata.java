package hearthcast.origin.format;

import static hearthcast.origin.format.Containers.PACKET_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import hearthcast.origin.format.Containers.Box;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** The stretches of a segment in which a packager can write text: an MP4's boxes beside its samples, and ID3 tags. */
public final class Metadata {
    private static final Set<String> BOXES_OF_NUMBERS = Set.of("styp", "sidx", "prft");

    /** The samples of a track of events (ISO/IEC 23001-18). */
    private static final Set<String> EVENTS = Set.of("emsg", "emib", "emeb", "embe");

    private static final int ID3_HEAD_BYTES = 10;
    private static final int PRIVATE_STREAM = 0x1bd;
    private static final int METADATA_STREAM = 0x1fc;

    private Metadata() {}

    /** All of them, joined. Most segments have none. */
    public static byte[] of(byte[] segment) {
        ByteArrayOutputStream found = new ByteArrayOutputStream();
        if (isId3(segment, 0)) {
            addTags(segment, found);
        } else if (segment.length > 0 && segment[0] == Containers.SYNC) {
            addPackets(segment, found);
        } else if (Containers.isContainer(segment)) {
            Box.of(segment).children().stream()
                    .filter(Metadata::mayHaveText)
                    .forEach(box -> add(segment, box.start(), box.end(), found));
        }
        return found.toByteArray();
    }

    private static boolean mayHaveText(Box box) {
        return switch (box.type()) {
            case "mdat" ->
                EVENTS.contains(Containers.typeAt(box.bytes(), box.start())) || isId3(box.bytes(), box.start());
            case "moof" -> box.find("pssh").findAny().isPresent();
            default -> !BOXES_OF_NUMBERS.contains(box.type());
        };
    }

    /** Those that packed audio begins with. A tag's size has seven bits in each of four bytes. */
    private static void addTags(byte[] audio, ByteArrayOutputStream found) {
        int end = 0;
        while (isId3(audio, end) && end + ID3_HEAD_BYTES <= audio.length) {
            int size = 0;
            for (int at = end + 6; at < end + ID3_HEAD_BYTES; at++) {
                size = (size << 7) | (audio[at] & 0x7f);
            }
            end += ID3_HEAD_BYTES + size;
        }
        add(audio, 0, end, found);
    }

    /** A tag is cut into packets, between which others may lie. */
    private static void addPackets(byte[] stream, ByteArrayOutputStream found) {
        Map<Long, ByteArrayOutputStream> byStream = new HashMap<>();
        for (int at = 0; at + PACKET_BYTES <= stream.length; at += PACKET_BYTES) {
            long id = Containers.number(stream, at + 1, 2) & Containers.PID;
            int payload = Containers.payloadAt(stream, at);
            if (Containers.startsUnit(stream, at) && startsMetadata(stream, payload)) {
                byStream.computeIfAbsent(id, _ -> new ByteArrayOutputStream());
            }
            ByteArrayOutputStream its = byStream.get(id);
            if (its != null) {
                add(stream, payload, at + PACKET_BYTES, its);
            }
        }
        byStream.values().forEach(its -> found.writeBytes(its.toByteArray()));
    }

    /** A private stream may also be sound. */
    private static boolean startsMetadata(byte[] stream, int pes) {
        long startCode = Containers.number(stream, pes, Integer.BYTES);
        return startCode == METADATA_STREAM
                || (startCode == PRIVATE_STREAM
                        && isId3(stream, pes + 9 + (int) Containers.number(stream, pes + 8, 1)));
    }

    private static boolean isId3(byte[] bytes, int at) {
        return at <= bytes.length - 3 && new String(bytes, at, 3, ISO_8859_1).equals("ID3");
    }

    private static void add(byte[] bytes, int from, long to, ByteArrayOutputStream found) {
        int end = (int) Math.min(to, bytes.length);
        if (from < end) {
            found.write(bytes, from, end - from);
        }
    }
}
