package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of the parts in which a playlist lists what a segment has after its parts broke off, since none may be longer than the target
 * (rfc8216bis, 4.4.4.9). They are listed before the bytes are seen, so their number comes from the durations. The packager made such a
 * rest of parts too, so it has as many places at which it can be cut.
 */
record Rest(int index, int count) {
    private static final int BOX_HEAD_BYTES = 8;
    private static final int PACKET_BYTES = 188;
    private static final int PACKET_SYNC = 0x47;
    private static final int UNIT_START = 0x40;

    /** Its share of all the rest. Without enough such places it is cut anywhere, since players append one share to the other. */
    byte[] of(byte[] all) {
        List<Integer> starts = starts(all);
        int[] ends = IntStream.of(index, index + 1)
                .map(at -> at == 0 || at == count || starts.size() < count
                        ? (int) ((long) at * all.length / count)
                        : starts.get((int) ((long) at * starts.size() / count)))
                .toArray();
        return Arrays.copyOfRange(all, ends[0], ends[1]);
    }

    /** Of a transport stream's units, packed audio's tags or an MP4's fragments. */
    private static List<Integer> starts(byte[] all) {
        if (all.length % PACKET_BYTES == 0 && all[0] == PACKET_SYNC) {
            return IntStream.iterate(0, at -> at < all.length, at -> at + PACKET_BYTES)
                    .filter(at -> (all[at + 1] & UNIT_START) != 0)
                    .boxed()
                    .toList();
        } else if (has(all, 0, "ID3\4")) {
            return IntStream.range(0, all.length)
                    .filter(at -> all[at] == 'I' && has(all, at, "ID3\4"))
                    .boxed()
                    .toList();
        }
        List<Integer> starts = new ArrayList<>();
        boolean isStart = true;
        for (int at = 0, size; at + BOX_HEAD_BYTES <= all.length; at += size) {
            size = ByteBuffer.wrap(all).getInt(at);
            if (size < BOX_HEAD_BYTES || size > all.length - at) {
                break;
            } else if (isStart) {
                starts.add(at);
            }
            isStart = has(all, at + Integer.BYTES, "mdat");
        }
        return starts;
    }

    private static boolean has(byte[] all, int at, String text) {
        return at + text.length() <= all.length && new String(all, at, text.length(), ISO_8859_1).equals(text);
    }
}
