package hearthcast.lab.record;

/** The counts of one lease's bytes that bound what it may be paid. */
public enum LeaseBytes {
    /** The content before the point at which the world made the upload stall, end or go wrong. */
    SOUND,
    /** The content that reached the holder. */
    RECEIVED,
    /** What the holder's proof was for. */
    PROVEN
}
