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
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A home's passes for origins, and how welcome it has lately been there. It uses the latest. When that origin fails, it turns
 * at once to another for which it still has one, and asks for passes that avoid the first.
 */
public final class Origins {
    /** After a refusal that mattered, the origin is not counted on for this long. */
    private static final long WARY_US = 25_000_000;

    /** The origin stands in for boxes only while it has this many times a rung's rate to spare. */
    private static final double SPARE_TIMES = 8;

    private static final long FIRST_REST_US = 150_000;

    /** An origin that has failed is avoided for this long, however well the others do. */
    private static final long AVOIDED_US = 30_000_000;

    /** One that has been silent for longer is taken to be down. */
    private static final long STALL_US = 3_000_000;

    /** One that shards have not heard from for longer is not just restarting. */
    private static final long RESTART_US = 8_000_000;

    /** @param place the origin's, in the directory */
    record Access(Pass pass, Key key, int place, long address, long endUs) {}

    private final HomeLink link;

    /** Until when each origin that was silent, or is not in the home's directory, is avoided, by its place. */
    private final Map<Integer, Long> failedUntilUs = new TreeMap<>();

    /** Since when each has answered nothing, by its place. */
    private final Map<Integer, Long> silentSinceUs = new TreeMap<>();

    private final Map<Integer, Access> passes = new TreeMap<>();
    private @Nullable Access access;
    private long missing = -1;
    private int serial;
    private int refusals;
    private int lackingPlace;
    private long lackedUs = Times.LONG_AGO;
    private double spareBytesPerS;
    /** Since when the shard that gave the latest pass has heard from no origin. */
    private long unheardSinceUs = Times.NEVER;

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

    /** Whether by then no origin had served for longer than a restart takes, as far as a shard can tell. */
    public boolean wereGoneAt(long atUs) {
        return unheardSinceUs < atUs - RESTART_US;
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

    /** Adds the origins that the next pass should not be for, as far as an ask has room. */
    void avoidIn(List<Long> sources) {
        failedUntilUs.values().removeIf(untilUs -> untilUs <= link.nowUs());
        failedUntilUs.keySet().forEach(place -> sources.addFirst((long) ~place));
        if (link.nowUs() - lackedUs < AVOIDED_US) {
            sources.addFirst((long) ~lackingPlace);
        }
        sources.subList(Math.min(sources.size(), Sizes.MAX_AVOIDED), sources.size())
                .clear();
    }

    void onPass(AnswerDecoder.PassDecoder field) {
        List<Long> origins = link.directory().topology().origins();
        int place = field.origin();
        if (place >= origins.size()) {
            link.directory().doubt();
            failedUntilUs.put(place, link.nowUs() + AVOIDED_US);
        } else {
            Pass pass = new Pass(link.me().id(), link.me().epoch(), field.standing(), field.expiresUs());
            Key key = link.mac().wrap(new Key(field.key0(), field.key1()), pass.expiresUs(), 0, pass.standing());
            long endUs = link.nowUs() + Sizes.GRANT_LIFE_US - Sizes.GRANT_START_US;
            access = new Access(pass, key, place, origins.get(place), endUs);
            passes.put(place, access);
            spareBytesPerS = field.spareBytesPerS();
            unheardSinceUs = spareBytesPerS < 0 ? link.nowUs() + (long) (1e6 * spareBytesPerS) : Times.NEVER;
        }
    }

    void onServed() {
        refusals = 0;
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

    /**
     * It is silent, or has sent nonsense. Once all have failed, they are tried in turn. Returns whether that is news, and a
     * pass for another is needed.
     */
    boolean onFailed(Access used) {
        boolean isNews = !hasFailed(used.place);
        if (!turnFrom(used)) {
            failedUntilUs.clear();
            turnFrom(used);
        }
        failedUntilUs.put(used.place, link.nowUs() + AVOIDED_US);
        return isNews && hasChoice() && isAt(used);
    }

    void onSilent(Access used) {
        silentSinceUs.putIfAbsent(used.place, link.nowUs());
    }

    /** It has answered, or its host has said that it is not there. */
    void onHeard(Access used) {
        silentSinceUs.remove(used.place);
    }

    /** Whether one has only just fallen silent, and so may be back in time. */
    boolean mayHaveStalled() {
        return silentSinceUs.values().stream().anyMatch(sinceUs -> link.nowUs() - sinceUs < STALL_US);
    }

    /** Whether the pass in use is still for this origin. */
    boolean isAt(Access used) {
        return access != null && access.place == used.place;
    }

    boolean hasChoice() {
        return link.directory().topology().origins().size() > 1;
    }

    /** It lacks a segment, which may be no fault of its own. Returns whether there is another that has not failed. */
    boolean onMissing(Access used) {
        boolean hasOther = turnFrom(used);
        lackingPlace = used.place;
        lackedUs = hasOther ? link.nowUs() : Times.LONG_AGO;
        return hasOther;
    }

    /** All others have failed, and this one is of no use. So they are tried again, since they may only have stalled. */
    void turnBackFrom(Access used) {
        failedUntilUs.clear();
        onMissing(used);
    }

    /** Whether it is news that an origin lacks this segment, as it is not when the player has asked again. */
    boolean isNews(long segment) {
        boolean isNews = missing != segment;
        missing = segment;
        return isNews;
    }

    private boolean hasFailed(int place) {
        return link.nowUs() < failedUntilUs.getOrDefault(place, Times.LONG_AGO);
    }

    private boolean turnFrom(Access used) {
        int origins = link.directory().topology().origins().size();
        boolean hasOther = false;
        for (int step = 1; step < origins; step++) {
            int place = (used.place + step) % origins;
            if (!hasFailed(place)) {
                hasOther = true;
                Access held = passes.get(place);
                if (isAt(used) && held != null && link.nowUs() < held.endUs) {
                    access = held;
                }
            }
        }
        return hasOther;
    }
}
