package hearthcast.core.box;

/** What a box advertises. With no slots it lends nothing. */
public record Offer(int slots, long uplinkBytesPerS, long cacheBytes) {
    public static final int MAX_SLOTS = 16;
}
