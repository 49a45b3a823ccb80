package hearthcast.server.publish;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.IntStream;

/** What a segment's framing shows. One that is encrypted, or of another format, shows nothing. */
final class Containers {
    private static final int PACKET_BYTES = 188;
    private static final byte SYNC = 0x47;
    private static final int PACKETS_CHECKED = 3;
    private static final int BOX_HEAD_BYTES = 8;
    private static final Set<String> FIRST_BOXES = Set.of("styp", "sidx", "emsg", "prft", "moof");

    private Containers() {}

    /** Whether it ends inside a packet of a transport stream, inside a box of an MP4, or before a fragment's samples. */
    static boolean isCutShort(byte[] segment) {
        if (segment.length > PACKETS_CHECKED * PACKET_BYTES
                && IntStream.rangeClosed(0, PACKETS_CHECKED).allMatch(at -> segment[at * PACKET_BYTES] == SYNC)) {
            return segment.length % PACKET_BYTES != 0;
        }
        if (segment.length < BOX_HEAD_BYTES || !FIRST_BOXES.contains(typeAt(segment, 0))) {
            return false;
        }
        long at = 0;
        String type = "";
        while (at + BOX_HEAD_BYTES <= segment.length) {
            long size = Integer.toUnsignedLong(ByteBuffer.wrap(segment).getInt((int) at));
            if (size < BOX_HEAD_BYTES) {
                return false; // It runs to the end, or its size has another form.
            }
            type = typeAt(segment, (int) at);
            at += size;
        }
        return at != segment.length || type.equals("moof");
    }

    private static String typeAt(byte[] segment, int box) {
        return new String(segment, box + Integer.BYTES, Integer.BYTES, ISO_8859_1);
    }
}
