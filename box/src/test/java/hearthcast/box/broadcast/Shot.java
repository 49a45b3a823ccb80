package hearthcast.box.broadcast;

import java.util.List;

/** One segment of one rendition, and the truth about it. Bytes are Latin-1 strings. Only its {@link Feed} writes to it. */
final class Shot {
    static final int PARTS = 4;
    static final int PART_MS = Story.SEGMENT_MS / PARTS;

    final String encoder;
    final String rendition;
    final int run;

    /** Its place in the event, which is the same for both encoders. */
    final int moment;

    /** It is in its {@code EXTINF}, and in its bytes unless others have the same. */
    final String label;

    long number;
    /** Its discontinuity number. */
    long breaks;

    boolean isBreak;
    /** It is a break, or the ladder changes with it. */
    boolean beginsOtherMedia;

    boolean isAd;
    boolean isGap;
    boolean isLost;
    /** Its rendition is not in the ladder just then, and only counts along. */
    boolean isAbsent;
    /** The moments at which its period and its MPD begin. */
    int periodFrom;

    int timelineFrom;
    /** Its first timestamp. */
    int mediaMs;

    /** Its name is these three together, unless it is a range. */
    String prefix;

    long serial;
    String extension;
    String file;
    /** In its file, or -1 if it has all of that. */
    int offset = -1;

    String bytes;
    /** Empty unless it is written part by part. */
    List<String> parts = List.of();

    int lostPart = -1;
    String mapFile;
    String map;
    String keyFile;
    String key;
    long iv;

    Shot(String encoder, String rendition, int run, int moment) {
        this.encoder = encoder;
        this.rendition = rendition;
        this.run = run;
        this.moment = moment;
        label = String.join(".", encoder, rendition, "r" + run, "m" + moment);
    }

    boolean hasFile() {
        return !isGap && !isLost && !isAbsent;
    }

    String partFile(int place) {
        return prefix + serial + "." + place + extension;
    }

    @Override
    public String toString() {
        return label;
    }
}
