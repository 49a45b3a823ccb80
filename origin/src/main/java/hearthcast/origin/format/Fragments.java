package hearthcast.origin.format;

import static hearthcast.origin.format.Containers.number;

import hearthcast.origin.format.Containers.Box;
import java.util.List;

/** How long the samples of a fragmented MP4 last (ISO/IEC 14496-12, 8.8). */
final class Fragments {
    /** Flags of a track fragment's header. */
    private static final int HAS_BASE = 0x1;

    private static final int HAS_DESCRIPTION = 0x2;
    private static final int HAS_USUAL_DURATION = 0x8;

    /** Flags of a run of samples, each for a field of four bytes. */
    private static final int RUN_FIELDS = 0x5;

    private static final int SAMPLE_FIELDS = 0xf00;
    private static final int HAS_DURATIONS = 0x100;

    /** A manifest's duration may be a nominal one, which whole samples miss by less than one of them. */
    private static final double MISSING_SAMPLE = 0.95;

    private Fragments() {}

    /** Whether it has tracks that can be measured, and each is a sample or more short of the duration. */
    static boolean fallShort(byte[] segment, byte[] initialization, int durationMs) {
        Box header = Box.of(initialization);
        boolean isMeasured = false;
        for (Box track : header.find("moov", "trak").toList()) {
            long id = track.field(12, 20, 4, "tkhd");
            long timescale = track.field(12, 20, 4, "mdia", "mdhd");
            long usual = header.find("moov", "mvex", "trex")
                    .filter(defaults -> word(defaults, 4) == id)
                    .mapToLong(defaults -> word(defaults, 12))
                    .sum();
            List<Box> fragments = Box.of(segment)
                    .find("moof", "traf")
                    .filter(one -> id >= 0 && one.field(4, 4, 4, "tfhd") == id)
                    .toList();
            double samples = 0;
            double ticks = 0;
            for (Box fragment : fragments) {
                for (Box run : fragment.find("trun").toList()) {
                    samples += (double) word(run, 4);
                    ticks += ticksOf(run, usualIn(fragment, usual));
                }
            }
            if (ticks > 0 && timescale > 0) {
                if ((ticks + MISSING_SAMPLE * ticks / samples) * 1000 / (double) timescale > durationMs) {
                    return false;
                }
                isMeasured = true;
            }
        }
        return isMeasured;
    }

    private static long usualIn(Box fragment, long ofTrack) {
        Box header = fragment.find("tfhd").findFirst().orElseThrow();
        long flags = word(header, 0);
        return (flags & HAS_USUAL_DURATION) == 0
                ? ofTrack
                : word(header, 8 + ((flags & HAS_BASE) == 0 ? 0 : 8) + ((flags & HAS_DESCRIPTION) == 0 ? 0 : 4));
    }

    static double ticksOf(Box run, long usual) {
        long flags = word(run, 0);
        long samples = word(run, 4);
        if ((flags & HAS_DURATIONS) == 0) {
            return (double) samples * (double) usual;
        }
        long ticks = 0;
        int at = 8 + 4 * Long.bitCount(flags & RUN_FIELDS);
        for (long i = 0; i < samples && word(run, at) >= 0; i++) {
            ticks += word(run, at);
            at += 4 * Long.bitCount(flags & SAMPLE_FIELDS);
        }
        return (double) ticks;
    }

    private static long word(Box box, int at) {
        return number(box.bytes(), box.start() + at, Integer.BYTES);
    }
}
