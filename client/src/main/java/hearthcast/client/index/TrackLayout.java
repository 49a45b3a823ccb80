package hearthcast.client.index;

import hearthcast.core.catalog.Track;
import java.util.regex.Pattern;

/** How an HLS package lies on a title's tracks. */
public final class TrackLayout {
    /** The {@link TitleIndex}: one segment on demand, and a new one after every change while live. */
    public static final int INDEX_TRACK = 0;

    /** Initialisation segments, and any other bytes that are no media playlist's segment. */
    public static final int ASSET_TRACK = 1;

    public static final int FIRST_MEDIA_TRACK = 2;

    /** Decryption keys. The catalogue does not list this track, and only the origin serves it. */
    public static final int KEY_TRACK = Track.KEYS;

    /** {@link IndexDeltas}, unless a title has so many renditions that one is here. */
    public static final int DELTA_TRACK = Track.DELTAS;

    public static final int MAX_MEDIA_TRACKS = KEY_TRACK - FIRST_MEDIA_TRACK;

    public static final int MAX_PIECE_BYTES = 16 << 20;

    /** The query parameter that tells apart the different contents that one name has had during a live stream. */
    public static final String VERSION_PARAMETER = "hearthcast-version";

    /** Holds a live MPD's segments, by period, track and time. */
    public static final String LIVE_MPD_FOLDER = "hearthcast-live/";

    /** Beside a representation's segments there. */
    public static final String LIVE_MPD_INITIALIZATION = "init.mp4";

    /** The query parameter, a title's id, that keeps a player on the edition whose playlist it has. */
    public static final String EDITION_PARAMETER = "hearthcast-edition";

    private static final Pattern OWN_NAME = Pattern.compile("hearthcast-((files|live|keys)/|part-|[0-9]+-[0-9]+-)");

    private TrackLayout() {}

    /** Whether a path or manifest has names that the publisher or a gateway made up, and that its source therefore lacks. */
    public static boolean hasOwnNames(String text) {
        return OWN_NAME.matcher(text).find();
    }

    /** The index's name for a later content of {@code path}. No real path has an empty step. */
    public static String versioned(String path, String version) {
        return path + "//" + version;
    }

    /** The same for any content, of which the first is 0. */
    public static String versioned(String path, int version) {
        return version == 0 ? path : versioned(path, Integer.toString(version));
    }
}
