package hearthcast.protocol.auth;

/**
 * What a holder says about one try at a source. The source believes it within an allowance.
 *
 * @param serial rises with every try under one grant or pass, so that none is taken twice
 * @param dueUs how soon the chunks are needed
 * @param late whether the segment is behind its plan, and needs the box's uplink and not just a slot
 */
public record Plea(int serial, Rank rank, int dueUs, boolean late) {
    public static final Plea NONE = new Plea(0, Rank.BACKGROUND, 0, false);
}
