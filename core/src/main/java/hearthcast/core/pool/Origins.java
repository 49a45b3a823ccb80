package hearthcast.core.pool;

import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Plea;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.wire.Sizes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A home's pass for an origin, and how welcome it has lately been there. */
public final class Origins {
    /** After a refusal that mattered, the origin is not counted on for this long. */
    private static final long WARY_US = 25_000_000;

    /** The origin stands in for boxes only while it has this many times a rung's rate to spare. */
    private static final double SPARE_TIMES = 8;

    private static final long FIRST_REST_US = 150_000;

    /** @param place the origin's, in the directory */
    record Access(Pass pass, Key key, int place, long address, long endUs) {}

    private final HomeLink link;
    private @Nullable Access access;
    private int serial;
    private int refusals;
    private int failedPlace = -1;
    private long missing = -1;
    private double spareBytesPerS;
    private long restsUntilUs;
    private long failedUs = Times.LONG_AGO;
    private long troubledUs = Times.LONG_AGO;

    Origins(HomeLink link) {
        this.link = link;
    }

    /** Whether the origin that the pass is for had less than this to spare. */
    public boolean lacks(double bytesPerS) {
        return access != null && spareBytesPerS < bytesPerS;
    }

    /** Whether an origin would stand in for missing boxes at this rate. */
    public boolean willDo(double bytesPerS) {
        return spareBytesPerS > SPARE_TIMES * bytesPerS && link.nowUs() - troubledUs > WARY_US;
    }

    /** Until when whatever can wait should leave the origin alone. */
    public long restsUntilUs() {
        return restsUntilUs;
    }

    @Nullable
    Access access() {
        return access != null && link.nowUs() < access.endUs ? access : null;
    }

    Ticket ticket(Access under, long segment, int chunks, Rank rank, int dueUs) {
        serial++;
        return under.pass
                .ticket(serial, segment, chunks)
                .signed(new Plea(serial, rank, dueUs, false), link.mac(under.key), 0);
    }

    /** The place of an origin that the next pass should not be for, or -1. */
    int failedPlace() {
        return failedPlace;
    }

    void onPass(AnswerDecoder.PassDecoder field) {
        List<Long> origins = link.directory().topology().origins();
        if (field.origin() < origins.size()) {
            Pass pass = new Pass(link.me().id(), link.me().epoch(), field.standing(), field.expiresUs());
            Key key = link.mac().wrap(new Key(field.key0(), field.key1()), pass.expiresUs(), 0, pass.standing());
            long endUs = link.nowUs() + Sizes.GRANT_LIFE_US - Sizes.GRANT_START_US;
            access = new Access(pass, key, field.origin(), origins.get(field.origin()), endUs);
            spareBytesPerS = field.spareBytesPerS();
        }
    }

    void onServed() {
        refusals = 0;
        failedPlace = -1;
    }

    /** @param mostUs the longest rest */
    void onRefused(long mostUs) {
        long restUs = Backoff.doubled(FIRST_REST_US, refusals++, mostUs);
        restsUntilUs = link.nowUs() + Backoff.spread(restUs, link.env().random());
    }

    /** The origin has failed a fetch that mattered, or everyone is about to turn to it. */
    void onTrouble() {
        troubledUs = link.nowUs();
    }

    /** It has lately not given a lowest rung, so that boxes are all there is. */
    boolean isFailing() {
        return link.nowUs() - failedUs < WARY_US / 4;
    }

    void onLowestFailed() {
        failedUs = link.nowUs();
    }

    /** It is silent, or lacks a segment. Returns whether there is another to ask for. */
    boolean onFailed(Access used) {
        failedPlace = used.place;
        return hasChoice();
    }

    /** An origin lacks this segment. Returns whether that is news, as it is not when the player has asked again. */
    boolean onMissing(long segment) {
        boolean isNews = missing != segment;
        missing = segment;
        return isNews;
    }

    boolean hasChoice() {
        return link.directory().topology().origins().size() > 1;
    }
}
