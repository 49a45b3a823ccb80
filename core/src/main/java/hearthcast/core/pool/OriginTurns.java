package hearthcast.core.pool;

import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.Need;
import hearthcast.protocol.message.TurnDecoder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whether a home may bid at an origin. Each bid takes a turn, and there are three ways to one, none of which grows with the number
 * of homes: a bid that was served earns the next, a shard gives one to a home that knocks, and standing turns come round at a
 * spacing that the shard sets. Turns soon lapse, so a crowd cannot save them up. See journal/turns.md.
 */
final class OriginTurns {
    /** A root fetches every rung and the sound together, and may have two channels. */
    private static final int MOST_HELD = 8;

    private static final long GIVEN_LIFE_US = 2_000_000;

    /** An earned turn lasts until the next segment is wanted. */
    private static final double EARNED_PERIODS = 1.5;

    /** In a fleet of a few thousand homes for each origin, every home so has one in hand when the shards die. */
    private static final long STANDING_LIFE_US = 8_000_000;

    /** Standing turns that are further apart are kept for when no shard answers. */
    private static final int AMPLE_SPACING_US = 250_000;

    /** Those of this long can be saved up, however many they are. */
    private static final long LEAST_SAVED_US = 1_000_000;

    private static final long LONGEST_KNOCK_US = 4_000_000;

    private final HomeLink link;
    private final Asker asker;

    /** When each of those in hand lapses. */
    private final long[] heldUntilUs = new long[MOST_HELD];

    private final long[] barredUntilUs = new long[Need.FIRST_COPY.value() + 1];

    /** 0 under a pass from a shard of 0.6.0, which needs no turns. */
    private int spacingUs;

    /** When the next standing turn comes, or came. */
    private long standingUs;

    private long shard;

    /** The one that gave the pass. Only that vouches for a first copy. */
    private long issuer;

    private long knockedAt;
    private @Nullable Need knocking;
    private long overdueUs;
    private int unanswered;

    OriginTurns(HomeLink link, Asker asker) {
        this.link = link;
        this.asker = asker;
        Arrays.fill(heldUntilUs, Times.LONG_AGO);
        Arrays.fill(barredUntilUs, Times.LONG_AGO);
    }

    void onPass(long from, AnswerLayout.@Nullable Ration ration) {
        shard = from;
        issuer = from;
        unanswered = 0;
        if (ration == null) {
            spacingUs = 0;
        } else {
            onTold(Need.RESCUE, ration.waitUs(), ration.spacingUs());
        }
    }

    void onServed(long periodUs) {
        hold(Math.max(GIVEN_LIFE_US, (long) (EARNED_PERIODS * (double) periodUs)));
    }

    /** No shard has answered the latest asks, so none would answer a knock. */
    void onUnanswered() {
        unanswered = Math.max(1, unanswered);
    }

    /**
     * Takes a turn, or else knocks for one if that is of use.
     *
     * @param isUnheard whether the origin left the last bid unanswered, which a shard should hear
     * @param waking is woken by the answer
     */
    boolean take(Need need, long origin, boolean isUnheard, Pools waking) {
        long now = link.nowUs();
        if (knocking != null && now >= overdueUs) {
            knocking = null;
            unanswered++;
            leave(knockedAt);
        }
        boolean mayStand = unanswered > 0 || (spacingUs <= AMPLE_SPACING_US && !isUnheard);
        if (spacingUs == 0 || takeHeld(now) || (mayStand && takeStanding(now))) {
            return true;
        }
        if (now >= barredUntilUs[need.value()] && (knocking == null || need.value() > knocking.value())) {
            long at = need == Need.FIRST_COPY ? issuer : shard;
            if (asker.dueUs(at, now) > now) {
                onUnanswered();
                leave(at);
                waking.alarm.wakeAt(asker.dueUs(shard, now));
                return false;
            }
            knocking = need;
            knockedAt = at;
            overdueUs =
                    now + Backoff.doubled(asker.overdueUs(knockedAt, unanswered == 0), unanswered, LONGEST_KNOCK_US);
            asker.knock(knockedAt, origin, need, isUnheard, turn -> {
                onTurn(need, turn);
                waking.soon();
            });
            waking.alarm.wakeAt(overdueUs);
        }
        return false;
    }

    /** Whether one who has just got no turn is not merely waiting for a shard's answer. */
    boolean isDenied(Need need) {
        return unanswered > 0 || link.nowUs() < barredUntilUs[need.value()];
    }

    private void onTurn(Need need, TurnDecoder turn) {
        knocking = null;
        unanswered = 0;
        onTold(need, turn.waitUs(), turn.spacingUs());
        if (turn.waitUs() != 0 && need != Need.FIRST_COPY) {
            // Demand is seldom even among shards.
            moveOn();
        }
    }

    private void onTold(Need need, int waitUs, int toldSpacingUs) {
        long now = link.nowUs();
        int spacing = Math.max(1, toldSpacingUs);
        if (spacingUs == 0 || standingUs > now + spacing || spacing > 2L * spacingUs) {
            // Homes that were told together must not come round together.
            standingUs = now - STANDING_LIFE_US + link.env().random().nextLong(spacing);
        }
        spacingUs = spacing;
        if (waitUs <= 0) {
            hold(GIVEN_LIFE_US);
        } else if (waitUs > AnswerLayout.NO_WAIT_US) {
            long untilUs = now + Backoff.spread(waitUs, link.env().random());
            for (int each = 0; each <= need.value(); each++) {
                barredUntilUs[each] = Math.max(barredUntilUs[each], untilUs);
            }
        }
    }

    private void leave(long silent) {
        shard = silent;
        moveOn();
        issuer = silent == issuer ? shard : issuer;
    }

    private void moveOn() {
        long last = shard;
        List<Long> others = link.ownRegion().shards().stream()
                .filter(other -> other != last && !asker.isSuspect(other))
                .toList();
        shard = others.isEmpty() ? last : others.get(link.env().random().nextInt(others.size()));
    }

    private void hold(long lifeUs) {
        heldUntilUs[0] = Math.max(heldUntilUs[0], link.nowUs() + lifeUs);
        Arrays.sort(heldUntilUs);
    }

    private boolean takeHeld(long nowUs) {
        for (int at = 0; at < MOST_HELD; at++) {
            if (nowUs < heldUntilUs[at]) {
                heldUntilUs[at] = Times.LONG_AGO;
                Arrays.sort(heldUntilUs);
                return true;
            }
        }
        return false;
    }

    private boolean takeStanding(long nowUs) {
        long lapsedUs = nowUs - Math.clamp((long) MOST_HELD * spacingUs, LEAST_SAVED_US, STANDING_LIFE_US);
        standingUs += Math.max(0, Math.ceilDiv(lapsedUs - standingUs, spacingUs)) * spacingUs;
        boolean hasCome = standingUs <= nowUs;
        standingUs += hasCome ? spacingUs : 0;
        return hasCome;
    }
}
