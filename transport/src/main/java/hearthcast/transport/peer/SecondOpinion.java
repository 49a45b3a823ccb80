package hearthcast.transport.peer;

import hearthcast.protocol.Env;
import hearthcast.protocol.transfer.Source;

/**
 * Asks servers for the queue on the box's line, when only far holders speak of it and packets are being lost. A holder that
 * delays each packet by what the queue does not looks just like a long route without a queue. A route can hide no more than
 * its round trip, so a near one needs no second opinion. journal/false-arrivals.md has the other designs.
 */
final class SecondOpinion {
    /** Beside a holder that hides less, the household keeps four fifths of its speed. */
    static final int FAR_US = 60_000;

    /** More than the ways to two servers differ from the nearest. */
    private static final int LEAST_HIDDEN_US = 30_000;

    /** A full buffer drops greetings too. */
    private static final int RETRY_US = 1_000_000;

    /** Bounds what honest, lossy routes cost the servers. */
    private static final int REST_US = 10_000_000;

    private final Env env;
    private final Source source;
    private long mayAskUs;
    private int unanswered;

    SecondOpinion(Env env, Source source) {
        this.env = env;
        this.source = source;
    }

    /** Call it only if every busy route is far. */
    void onLoss(Iterable<Route> routes) {
        if (env.nowUs() >= mayAskUs) {
            mayAskUs = env.nowUs() + Math.min(REST_US, (long) RETRY_US * ++unanswered);
            source.measureQueue(queueUs -> onAnswer(queueUs, routes));
        }
    }

    private void onAnswer(long queueUs, Iterable<Route> routes) {
        long now = env.nowUs();
        unanswered = 0;
        mayAskUs = now + REST_US;
        for (Route route : routes) {
            if (route.isFresh(now) && queueUs - route.excessUs() > LEAST_HIDDEN_US) {
                route.assumeQueue(queueUs - route.excessUs(), route.candour.doubt(now));
            }
        }
    }
}
