package hearthcast.core.scheduler;

import hearthcast.core.guard.RateCounter;
import hearthcast.core.pool.AnswerLayout;
import hearthcast.protocol.Counters;
import hearthcast.protocol.message.KnockDecoder;
import hearthcast.protocol.message.Need;
import hearthcast.protocol.message.TurnEncoder;
import hearthcast.protocol.wire.ServerLink;

/** Answers homes that want a turn at an origin, and spaces their standing turns by how many homes share them. */
final class Doorman {
    /** A home that is served needs no further turn, so it takes a few only as it starts. */
    private static final int MOST_PER_HOME_AND_S = 8;

    private static final int OVER_LIMIT_WAIT_US = 500_000;

    /** A home that plays makes about one fresh ask in this time. */
    private static final double COUNTED_US = 50_000_000;

    private static final int LEAST_SPACING_US = 50_000;

    private final ServerLink link;
    private final Roster roster;
    private final Central central;
    private final Counters<ShardCounter> counters;
    private final RateCounter byHome = new RateCounter(1_000_000);
    private final TurnEncoder turn = new TurnEncoder();
    private double homes;
    private double standingPerS = 1;

    Doorman(ServerLink link, Roster roster, Central central, Counters<ShardCounter> counters) {
        this.link = link;
        this.roster = roster;
        this.central = central;
        this.counters = counters;
    }

    void onTick(long elapsedUs) {
        homes *= StrictMath.exp((double) -elapsedUs / COUNTED_US);
        standingPerS = central.standingPerS();
    }

    void onAsk(Question ask) {
        homes += ask.fresh ? 1 : 0;
    }

    int spacingUs() {
        return Math.clamp((long) (1e6 * homes / standingPerS), LEAST_SPACING_US, Integer.MAX_VALUE);
    }

    /**
     * What a pass says of turns. One who needs boxes now and has none gets a turn with it, and so starts no later for having to knock.
     * The rest learn how long knocking would be in vain.
     */
    int waitUs(Question ask, Central.Origin origin, int named) {
        boolean isUnmet = ask.urgent && ask.count > 0 && ask.connected == 0 && named == 0;
        return isUnmet && give(ask.home, origin.turnstile, Need.DUE, ask.nowUs)
                ? 0
                : Math.max(AnswerLayout.NO_WAIT_US, origin.turnstile.queuedUs(Need.RESCUE, ask.nowUs));
    }

    void onKnock(long home, KnockDecoder knock, long nowUs) {
        Need need = knock.need() == Need.FIRST_COPY && roster.indexOf(home) < 0 ? Need.RESCUE : knock.need();
        Central.Origin origin = central.at(knock.origin());
        if (origin == null || need == Need.NULL_VAL) {
            return;
        }
        counters.increment(ShardCounter.KNOCKS);
        if (knock.unheard() != 0) {
            origin.turnstile.onUnheard();
        }
        int waitUs = give(home, origin.turnstile, need, nowUs)
                ? 0
                : isOverLimit(home, nowUs) ? OVER_LIMIT_WAIT_US : origin.turnstile.queue(need, nowUs);
        link.reply(link.begin(turn).number(knock.number()).waitUs(waitUs).spacingUs(spacingUs()));
    }

    private boolean give(long home, Turnstile turnstile, Need need, long nowUs) {
        boolean isGiven = byHome.count(home, 1, nowUs) <= MOST_PER_HOME_AND_S && turnstile.take(need, nowUs);
        counters.add(ShardCounter.TURNS, isGiven ? 1 : 0);
        return isGiven;
    }

    private boolean isOverLimit(long home, long nowUs) {
        return byHome.count(home, 0, nowUs) > MOST_PER_HOME_AND_S;
    }
}
