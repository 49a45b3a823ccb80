package hearthcast.core.wire;

import hearthcast.wire.AnswerEncoder;
import hearthcast.wire.WelcomeEncoder;

/** Limits that both ends of a message rely on. */
public final class Sizes {
    public static final int MAX_GRANTS = 4;
    public static final int MAX_AVOIDED = 4;
    public static final int MAX_REVIEWS = 4;
    public static final int SHELVES_PER_PAGE = 160;

    /** How long a shard may hold a relay's ask. */
    public static final int PARK_US = 12_000_000;

    /** How long a shard goes by a relay's last list of segments. Relays send one about three times as often. */
    public static final int HAVE_VALID_US = 6_500_000;

    /** Requests are padded to the size of their largest reply, so that a forged source address amplifies nothing. */
    public static final int ASK_BYTES = Outbound.OVERHEAD_BYTES
            + AnswerEncoder.BLOCK_LENGTH
            + AnswerEncoder.GrantsEncoder.sbeHeaderSize()
            + MAX_GRANTS * AnswerEncoder.GrantsEncoder.sbeBlockLength();

    public static final int HELLO_BYTES = Outbound.OVERHEAD_BYTES + WelcomeEncoder.BLOCK_LENGTH;

    private Sizes() {}
}
