package hearthcast.box.broadcast;

/** What a {@link Story} says of its encoders, as a number. One that is left out is 0, which is always the plainest choice. */
enum Trait {
    /** How many segments of 2 s the broadcast lasts. */
    MOMENTS,
    /** Its manifests keep all that they list. */
    EVENT,
    /** How many segments they list otherwise, if not six. */
    WINDOW,
    /** 1: an MPD alone. 2: a playlist and an MPD over the same files. 3: the same, with the MPD named first. */
    DASH,
    /** The MPD has no timelines, so that only the clock lists its segments. */
    NO_TIMELINE,
    /** Below the top one. */
    RUNGS,
    /** 1: a rendition of sound. 2: one that both encoders pass through unchanged. */
    SOUND,
    /** 1: subtitles. 2: nearly all of their files are empty. */
    SUBS,
    /** A single rendition has no top playlist. */
    LONE,
    /** 1: a map for each run. 2: a new one every nine segments. 3: one for all runs of both encoders. */
    MAPS,
    /** Segments are real MP4 fragments, with timestamps, so that rungs can be mixed. */
    BOXES,
    /** 1: four parts a segment, in boxes. 2: their target is no whole number of milliseconds. */
    PARTS,
    /** One segment in so many has a part that the playlist calls a gap. */
    LOST_PARTS,
    /** 1: AES-128, with a key for each run. 2: for every four segments. 3: for each. */
    KEYS,
    IMPLIED_IV,
    /** 1: a rendition is one file. 2: its ranges state no offsets. */
    RANGES,
    /** The same ad of two segments is aired once in so many. */
    ADS,
    /** The MPD begins a period once in so many segments, where the playlist runs on. */
    CUES,
    /** One segment in so many is listed as a gap. */
    GAPS,
    /** One segment in so many is listed, and has no file. */
    LOST,
    DATED,
    /** Files that have left the window are deleted. */
    DELETES,
    /** The main encoder's first number. */
    FROM,
    SPARE_FROM,
    /** By how many milliseconds the spare encoder is behind the event. */
    SPARE_LAG,
    /** By how many each rendition is behind the one before. */
    STAGGER,
    /** Each run has names of its own. */
    UNIQUE,
    /** The end comes with the last segment, and not a moment later. */
    PROMPT_END,
    /** Publishers ask control for news every 2 s, as the command does, and not at every poll. */
    SLOW_CHECKS,
    /** An application follows the channel by {@code liveOrder}. */
    LIBRARY,
    /** 1: after the end, the main encoder is published again. 2: by a standby. */
    RERUN
}
