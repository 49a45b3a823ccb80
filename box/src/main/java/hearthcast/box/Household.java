package hearthcast.box;

import hearthcast.BadInput;
import hearthcast.common.io.Hours;
import hearthcast.core.box.Offer;

/**
 * What a household lets its box use. With no slots, the box only plays.
 *
 * @param monthlyBytes the most that it uploads in a calendar month, or {@link #UNLIMITED}
 */
public record Household(int slots, long uploadBytesPerS, long cacheBytes, Hours hours, long monthlyBytes) {
    public static final long UNLIMITED = Long.MAX_VALUE;

    public Household {
        if (slots < 0 || slots > Offer.MAX_SLOTS) {
            throw new BadInput("slots must be from 0 to " + Offer.MAX_SLOTS + ", not " + slots);
        }
        if (uploadBytesPerS <= 0) {
            throw new BadInput("the upload rate must be above 0; to upload nothing, set the slots to 0");
        }
        if (cacheBytes < 0 || monthlyBytes < 0) {
            throw new BadInput("the cache size and the monthly limit cannot be negative");
        }
    }

    /** All day, and with no monthly limit. */
    public Household(int slots, long uploadBytesPerS, long cacheBytes) {
        this(slots, uploadBytesPerS, cacheBytes, Hours.ALWAYS, UNLIMITED);
    }
}
