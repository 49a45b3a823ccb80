package hearthcast.origin.format;

import static hearthcast.origin.format.Containers.number;

import hearthcast.origin.format.Containers.Box;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The {@link Framing} of a fragmented MP4 (ISO/IEC 14496-12), in one part for each track. A part is empty if the track has none. */
final class FragmentFraming {
    /** Where the boxes within a sample entry begin. */
    private static final int VISUAL_ENTRY_BYTES = 78;

    private static final int SOUND_ENTRY_BYTES = 28;

    // Flags of a track fragment's header (8.8.7). Each stands for a field of four bytes, but the base has eight.
    private static final int HAS_BASE = 0x1;
    private static final int DEFAULTS_BEFORE_FLAGS = 0x1a;
    private static final int HAS_DEFAULT_FLAGS = 0x20;

    // Flags of a run of samples (8.8.8), likewise.
    private static final int HAS_OFFSET = 0x1;
    private static final int HAS_FIRST_FLAGS = 0x4;
    private static final int HAS_FLAGS = 0x400;
    private static final int HAS_DELAYS = 0x800;
    private static final int RUN_FIELDS = 0xf05;

    private static final int IS_NO_SYNC_SAMPLE = 0x1_0000;

    private FragmentFraming() {}

    /** A track's first run of samples in a segment. */
    private record Run(Box fragment, Box track, Box samples) {
        /** A field of the run or of its first sample, or -1. */
        long field(int flag) {
            long flags = read(samples, 0, 4);
            return (flags & flag) == 0 ? -1 : read(samples, 8 + 4 * Long.bitCount(flags & RUN_FIELDS & (flag - 1)), 4);
        }

        long headerField(int at) {
            return track.field(at, at, 4, "tfhd");
        }

        boolean beginsWithSyncSample(long trackFlags) {
            long header = headerField(0);
            int at = 8 + 8 * (int) (header & HAS_BASE) + 4 * Long.bitCount(header & DEFAULTS_BEFORE_FLAGS);
            long usual = (header & HAS_DEFAULT_FLAGS) == 0 ? trackFlags : headerField(at);
            return Stream.of(field(HAS_FIRST_FLAGS), field(HAS_FLAGS), usual)
                    .filter(flags -> flags >= 0)
                    .limit(1)
                    .anyMatch(flags -> (flags & IS_NO_SYNC_SAMPLE) == 0);
        }

        /**
         * Whether the first picture resets the decoder. The key frame of an open group is a sync sample too, but pictures after it
         * refer to the segment before.
         */
        boolean beginsWithIdr(boolean isHevc, int lengthBytes) {
            byte[] bytes = fragment.bytes();
            if (field(HAS_OFFSET) < 0 || (headerField(0) & HAS_BASE) != 0) {
                return false; // HLS has samples addressed from their fragment: RFC 8216, 3.3.
            }
            for (long at = fragment.start() - 8 + field(HAS_OFFSET);
                    at + lengthBytes < bytes.length;
                    at += lengthBytes + number(bytes, (int) at, lengthBytes)) {
                int header = bytes[(int) at + lengthBytes];
                int type = isHevc ? (header >> 1) & 0x3f : header & 0x1f;
                if (isHevc ? type < 32 : type <= 5) {
                    return isHevc ? type == 19 || type == 20 : type == 5;
                }
            }
            return false;
        }
    }

    static List<String> of(byte[] head, byte[] initialization) {
        Box header = Box.of(initialization);
        return header.find("moov", "trak")
                .map(track -> ofTrack(track, header, Box.of(head)).orElse(""))
                .toList();
    }

    /**
     * Each segment is sent with its own initialisation, but hls.js goes on reading times by the playlist's. A first sample is
     * shown some time after it is decoded, which B-frames make longer.
     */
    private static Optional<String> ofTrack(Box track, Box header, Box segment) {
        long id = track.field(12, 20, 4, "tkhd");
        long trackFlags = header.find("moov", "mvex", "trex")
                .filter(defaults -> read(defaults, 4, 4) == id)
                .mapToLong(defaults -> read(defaults, 20, 4))
                .findFirst()
                .orElse(-1);
        return firstRun(segment, id)
                .filter(run -> run.beginsWithSyncSample(trackFlags) && run.track.field(4, 4, 8, "tfdt") != -1)
                .flatMap(run -> track.find("mdia", "minf", "stbl", "stsd")
                        .flatMap(entries -> after(entries, 8).children().stream())
                        .findFirst()
                        .flatMap(entry -> formatOf(entry, track, run).map(format -> entry.type() + " " + format))
                        .map(format -> "%s %d %d %d %d"
                                .formatted(
                                        format,
                                        id,
                                        track.field(12, 20, 4, "mdia", "mdhd"),
                                        run.track.field(4, 4, 8, "tfdt"),
                                        Math.max(0, run.field(HAS_DELAYS)))));
    }

    private static Optional<Run> firstRun(Box segment, long id) {
        return segment.find("moof")
                .flatMap(fragment -> fragment.find("traf")
                        .filter(track -> track.field(4, 4, 4, "tfhd") == id)
                        .flatMap(track -> track.find("trun").map(samples -> new Run(fragment, track, samples))))
                .findFirst();
    }

    /** What a decoder has to be set up for, beyond a picture's size. None if the run cannot be decoded by itself. */
    private static Optional<String> formatOf(Box entry, Box track, Run run) {
        if (entry.type().startsWith("enc")) {
            return Optional.empty();
        }
        String handler = track.find("mdia", "hdlr")
                .map(box -> Containers.typeAt(box.bytes(), box.start() + 4))
                .findFirst()
                .orElse("");
        return switch (handler) {
            case "vide" ->
                after(entry, VISUAL_ENTRY_BYTES).children().stream()
                        .flatMap(settings -> ofPictures(settings, run).stream())
                        .findFirst();
            case "soun" -> Optional.of(ofSound(entry));
            default -> Optional.of(handler);
        };
    }

    /** The profile, which says what bit depths and chroma a decoder must take. AV1 and VP9 state those beside it. */
    private static Optional<String> ofPictures(Box settings, Run run) {
        return switch (settings.type()) {
            case "avcC" ->
                Optional.of(Framing.ofProfile(read(settings, 1, 1)))
                        .filter(_ -> run.beginsWithIdr(false, 1 + (int) (read(settings, 4, 1) & 3)));
            case "hvcC" ->
                Optional.of(Long.toString(read(settings, 1, 1) & 0x1f))
                        .filter(_ -> run.beginsWithIdr(true, 1 + (int) (read(settings, 21, 1) & 3)));
            case "av1C" -> Optional.of(Long.toString(read(settings, 1, 2) & 0xe07c));
            case "vpcC" -> Optional.of(Long.toString(read(settings, 4, 3) & 0xff00fc));
            default -> Optional.empty();
        };
    }

    /** Channels and sampling rate. An entry need not state them truly, so its decoder's settings count too, without their bitrates. */
    private static String ofSound(Box entry) {
        List<Long> settings = after(entry, SOUND_ENTRY_BYTES).children().stream()
                .flatMap(box -> switch (box.type()) {
                    case "esds" -> Stream.of(aacFormat(box));
                    case "dac3" -> Stream.of(read(box, 0, 2) >> 2);
                    case "dec3" -> Stream.of(read(box, 2, 3));
                    case "dOps" -> Stream.of(read(box, 1, 1));
                    default -> Stream.<Long>empty();
                })
                .toList();
        return read(entry, 16, 2) + " " + read(entry, 24, 2) + " " + settings;
    }

    /** The object type, rate and channels, which lie within three descriptors (ISO/IEC 14496-1, 7.2.6). */
    private static long aacFormat(Box descriptors) {
        int at = 4;
        for (int fieldBytes : new int[] {3, 13, 0}) {
            do {
                at++;
            } while (read(descriptors, at, 1) >= 0x80);
            at += 1 + fieldBytes;
        }
        return descriptors.start() + at + 2 <= descriptors.end() ? read(descriptors, at, 2) : -1;
    }

    private static long read(Box box, int at, int length) {
        return number(box.bytes(), box.start() + at, length);
    }

    private static Box after(Box box, int fieldBytes) {
        return new Box(box.bytes(), box.type(), box.start() + fieldBytes, box.end());
    }
}
