package hearthcast.core.catalog;

/**
 * Every fourth segment of a run, as if they were dealt out like cards. A box that copies for a throng takes one hand. In orders
 * and beats a hand is written as the {@link Reel#stripe} of its number, and a box before 0.7.0 then copies the whole run.
 */
public final class Hand {
    public static final int COUNT = Reel.STRIPES;

    /** Stands for the whole run. */
    public static final int ALL = -1;

    /** A player's first segments are on the lowest rung, since it must name that before anything is known. */
    public static final int OPENING = 2;

    private static final int FIRST_SEGMENTS = 0x11111111;

    private Hand() {}

    /** The hand that has this segment. */
    public static int of(int sequence) {
        return Reel.stripe(Math.floorMod(sequence, COUNT));
    }

    public static boolean has(int hand, int sequence) {
        return (hand & of(sequence)) != 0;
    }

    /** Whether these segments of a run, a bit for each, are all of one hand. */
    public static boolean isOne(int segments) {
        return (segments & ~(FIRST_SEGMENTS << (Integer.numberOfTrailingZeros(segments) % COUNT))) == 0;
    }
}
