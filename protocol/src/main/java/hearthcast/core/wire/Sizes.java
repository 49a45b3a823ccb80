package hearthcast.core.wire;

import hearthcast.wire.AnswerEncoder;
import hearthcast.wire.WelcomeEncoder;

/** Limits that both ends of a message rely on. */
public final class Sizes {
    public static final int MAX_GRANTS = 4;
    public static final int MAX_AVOIDED = 8;
    public static final int MAX_REVIEWS = 6;
    public static final int SHELVES_PER_PAGE = 160;

    /** A grant is void unless its box hears of it within this time. */
    public static final int GRANT_START_US = 3_000_000;

    /** A box forgets a request that waits if it has not been repeated for this long. */
    public static final int REQUEST_VALID_US = 2_500_000;

    private static final int RUN_IDLE_US = 28_000_000;

    /** Requests are padded to the size of their largest reply, so that a forged source address amplifies nothing. */
    public static final int ASK_BYTES = Outbound.OVERHEAD_BYTES
            + AnswerEncoder.BLOCK_LENGTH
            + AnswerEncoder.GrantsEncoder.sbeHeaderSize()
            + MAX_GRANTS * AnswerEncoder.GrantsEncoder.sbeBlockLength()
            + AnswerEncoder.CentralEncoder.sbeHeaderSize()
            + AnswerEncoder.CentralEncoder.sbeBlockLength();

    public static final int HELLO_BYTES = 2 * (Outbound.OVERHEAD_BYTES + WelcomeEncoder.BLOCK_LENGTH);

    private Sizes() {}

    /** A box ends a run that has had no request for this long. */
    public static long runIdleUs(int segmentMs) {
        return Math.max(RUN_IDLE_US, 4_000L * segmentMs);
    }
}
