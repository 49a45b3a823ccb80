package hearthcast.core.scheduler;

/** A run that a box has copied, or a stripe that it relays, as it was ordered or as the box last said. */
final class Carried {
    final Member box;

    /** The box's, so that a draw need not read its record. */
    final int index;

    final Crowd crowd;
    final int stripe;
    final long sinceUs;

    /** The best that it carries. */
    int rung;

    boolean root;
    boolean gone;
    long confirmedUs;

    Carried(Member box, Crowd crowd, int stripe, long sinceUs) {
        this.sinceUs = sinceUs;
        this.box = box;
        index = box.index;
        this.crowd = crowd;
        this.stripe = stripe;
    }
}
