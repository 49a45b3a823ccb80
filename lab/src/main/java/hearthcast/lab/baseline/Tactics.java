package hearthcast.lab.baseline;

/**
 * Where the two baselines differ, and the figures that each was tuned to. {@code sim --tune} can change any of them.
 *
 * @param fastestFirst whether a client tries peers by advertised uplink, or at random weighted by measured speed
 * @param retries how many peers may fail a request before it turns to central; a busy peer does not count
 * @param silenceUs a client gives up on a source that sends nothing for this long
 * @param peerShare a peer is asked for what it can send in this share of the time left
 * @param listSize the most peers that a tracker names
 * @param sources the most peers that send one segment at once
 * @param neighbours whether a client that is short of peers asks other regions' trackers
 * @param centralLeadUs a late download turns to central when it has this much more time than its line needs
 * @param dropUs a player that central turned away drops to the lowest rung with this much time left, or somewhat less
 *     if it has peers and has not failed lately
 * @param longestStay after failures in a row, a player stays on the lowest rung for about so many segments
 * @param originQueueUs the origin turns a player away rather than queue it for longer; twice this on the lowest rung
 * @param relaySupply the uplink that a live stream's relays have for viewers, over what those need
 * @param seedShare the share of a live stream's relays that fetch from the origin
 */
public record Tactics(
        boolean fastestFirst,
        int retries,
        int silenceUs,
        double peerShare,
        int listSize,
        int sources,
        boolean neighbours,
        int centralLeadUs,
        int dropUs,
        int longestStay,
        int originQueueUs,
        double relaySupply,
        double seedShare) {
    public static final Tactics FASTEST_FIRST =
            new Tactics(true, 0, 240_000, 0.6, 16, 6, true, 2_800_000, 3_300_000, 4, 200_000, 1.8, 0.07);

    /** After p2p-media-loader, whose own 2 s of silence is too long for a deadline of 4 s. */
    public static final Tactics TRACKER =
            new Tactics(false, 3, 240_000, 0.6, 16, 6, true, 2_800_000, 3_300_000, 4, 200_000, 1.8, 0.07);
}
