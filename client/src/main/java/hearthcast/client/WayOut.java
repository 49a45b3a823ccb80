package hearthcast.client;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import java.util.EnumMap;
import java.util.Map;

/**
 * Chooses how a home's datagrams leave it. While no shard answers, it greets one by every way at once, and takes another
 * only if that is answered again and again while the one in use is not. So an outage of the shards, or of the whole line,
 * moves nothing. It goes back to the usual way as soon as that is heard. See journal/sick-servers.md.
 */
final class WayOut {
    /** The better first. */
    enum Exit {
        USUAL,
        /** The same socket, for when the provider's IPv4 has failed. */
        IPV6,
        /** For when a router holds a dead flow, which every datagram renews. */
        OTHER_PORT
    }

    interface Network {
        /** Greets the shard whose turn it is, counting round the ring. */
        void greet(Exit by, int turn);

        /** Opens the {@link Exit#OTHER_PORT} anew, since the last may have met the same fate as the usual one. */
        void renewOtherPort();

        void closeOtherPort();

        void wakeAt(long atUs);
    }

    /** By then a viewer has asked a second shard, and a box has turned to one. */
    private static final long ASK_WAIT_US = 400_000;

    private static final long GREETING_WAIT_US = 5_000_000;

    /** Rounds follow each other this soon once a way has been answered, and otherwise after half the silence so far. */
    private static final long ROUND_US = 150_000;

    private static final long LONGEST_PAUSE_US = 15_000_000;
    private static final int ANSWERS_NEEDED = 3;

    /** In those rounds the way in use gets so many greetings, so that a lossy line is not taken for a dead way. */
    private static final int CHANCES = 6;

    /** A new port costs a box its transfers and its place on a roster, so a hiccup must not cause one. */
    private static final long OTHER_PORT_AFTER_US = 3_000_000;

    /** The pauses before the usual way is tried again double, up to one in which a router forgets any flow. */
    private static final long FIRST_RETURN_US = 1_000_000;

    private static final long LONGEST_RETURN_US = 240_000_000;

    private final Network network;
    private final Map<Exit, Integer> answers = new EnumMap<>(Exit.class);
    private Exit exit = Exit.USUAL;
    private long silentSinceUs = Times.NEVER;
    private long roundUs = Times.NEVER;
    private long lastRoundUs = Times.LONG_AGO;
    private boolean isGreeting;
    private int turn;
    private long returnUs = Times.NEVER;
    private int returns;

    WayOut(Network network, int firstTurn) {
        this.network = network;
        turn = firstTurn;
    }

    Exit exit() {
        return exit;
    }

    /** The home has sent a shard something that needs an answer. Only that keeps the rounds going. */
    void onRequest(boolean isAsk, long nowUs) {
        if (!isGreeting) {
            silentSinceUs = Math.min(silentSinceUs, nowUs);
            long pauseUs = Math.min((nowUs - silentSinceUs) / 2, LONGEST_PAUSE_US);
            planRound(Math.max(nowUs + (isAsk ? ASK_WAIT_US : GREETING_WAIT_US), lastRoundUs + pauseUs));
        }
    }

    /** Returns whether that is the way in use now. */
    boolean onHeard(Exit by, long nowUs) {
        if (by == exit || by == Exit.USUAL) {
            take(by, nowUs);
        } else if (silentSinceUs != Times.NEVER) {
            answers.merge(by, 1, Integer::sum);
            planRound(nowUs + ROUND_US);
        }
        return by == exit;
    }

    void onWake(long nowUs) {
        isGreeting = true;
        if (nowUs >= roundUs) {
            roundUs = Times.NEVER;
            answers.keySet().stream()
                    .filter(by -> answers.getOrDefault(by, 0) >= ANSWERS_NEEDED)
                    .findFirst()
                    .ifPresentOrElse(by -> take(by, nowUs), () -> greetByAll(nowUs));
        }
        if (nowUs >= returnUs) {
            network.greet(Exit.USUAL, turn++);
            returnUs = nowUs + Backoff.doubled(FIRST_RETURN_US, ++returns, LONGEST_RETURN_US);
        }
        isGreeting = false;
        network.wakeAt(Math.min(roundUs, returnUs));
    }

    private void greetByAll(long nowUs) {
        boolean isHopeful = !answers.isEmpty();
        lastRoundUs = nowUs;
        turn += isHopeful ? 0 : 1;
        boolean triesOtherPort = nowUs - silentSinceUs >= OTHER_PORT_AFTER_US;
        if (triesOtherPort && !answers.containsKey(Exit.OTHER_PORT)) {
            network.renewOtherPort();
        }
        for (int left = isHopeful ? CHANCES : 1; left > 0; left--) {
            network.greet(exit, turn);
        }
        for (Exit other : Exit.values()) {
            if (other != exit && (other != Exit.OTHER_PORT || triesOtherPort)) {
                network.greet(other, turn);
            }
        }
    }

    private void take(Exit by, long nowUs) {
        if (by != exit) {
            exit = by;
            returns = 0;
            returnUs = by == Exit.USUAL ? Times.NEVER : nowUs + FIRST_RETURN_US;
            network.wakeAt(returnUs);
        }
        if (by != Exit.OTHER_PORT) {
            network.closeOtherPort();
        }
        silentSinceUs = Times.NEVER;
        roundUs = Times.NEVER;
        answers.clear();
    }

    private void planRound(long atUs) {
        if (atUs < roundUs) {
            roundUs = atUs;
            network.wakeAt(atUs);
        }
    }
}
