package hearthcast.harness.baseline;

/**
 * Where the two baselines differ, and the figures that each was tuned to. {@code sim --tune} can change any of them.
 *
 * @param fastestFirst whether a client tries peers by advertised uplink, or at random weighted by measured speed
 * @param retries how many more peers it tries after one has failed; a busy peer does not count
 * @param resumes whether it keeps what a failed source sent, or starts the segment again
 * @param silenceUs it gives up on a source that sends nothing for this long
 * @param peerShare the share of a request's remaining time that peers get, before it goes to central
 * @param listSize the most peers that a tracker names
 * @param neighbours whether it asks another region's tracker when its own region and central have nothing
 * @param climbAfter after stepping down, a player climbs one rung for this many segments without a failure
 * @param originQueueUs the origin turns a client away rather than make it wait longer than this
 * @param copiesPerViewer how many boxes cache a live segment for each viewer of it
 */
public record Tactics(
        boolean fastestFirst,
        int retries,
        boolean resumes,
        int silenceUs,
        double peerShare,
        int listSize,
        boolean neighbours,
        int climbAfter,
        int originQueueUs,
        double copiesPerViewer) {
    public static final Tactics FASTEST_FIRST = new Tactics(true, 0, false, 300_000, 0.75, 15, false, 2, 200_000, 1);

    /** After p2p-media-loader, whose own 2 s of silence is too long for a deadline of 4 s. */
    public static final Tactics TRACKER = new Tactics(false, 3, true, 300_000, 0.75, 55, true, 2, 200_000, 1);
}
