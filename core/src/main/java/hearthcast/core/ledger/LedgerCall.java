package hearthcast.core.ledger;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Env;
import hearthcast.protocol.message.RedirectDecoder;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Carries one request at a time from a box to its ledger group, and repeats it until it is answered.
 *
 * <p>Silence moves it to the next replica, and a redirect to the leader. Once every replica has been tried, waits
 * double up to a ceiling, so a fleet that outlasts an outage knocks at about its usual rate and returns spread out.
 */
final class LedgerCall {
    private static final long FIRST_WAIT_US = 1_500_000;
    private static final long LONGEST_WAIT_US = 20_000_000;
    private static final long UNPREPARED_WAIT_US = 5_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    interface Request {
        void send(long replica, long id);
    }

    private final Env env;
    private final Supplier<List<Long>> replicas;
    private final BooleanSupplier prepare;
    private final Request request;
    private final Backoff wait = new Backoff(FIRST_WAIT_US, LONGEST_WAIT_US, 2);

    private boolean underWay;
    private long id;
    private long dueUs = NEVER;
    private int attempts;
    private int asked;
    private int askNext;
    private boolean followedRedirect;

    /** {@code prepare} is called before each new request, and again a little later if it has none yet. */
    LedgerCall(Env env, Supplier<List<Long>> replicas, BooleanSupplier prepare, Request request) {
        this.env = env;
        this.replicas = replicas;
        this.prepare = prepare;
        this.request = request;
    }

    /** Sets out at this time, unless it is under way or due sooner. */
    void startBy(long atUs) {
        if (!underWay) {
            dueAt(Math.min(dueUs, atUs));
        }
    }

    boolean awaits(long answeredId) {
        return underWay && answeredId == id;
    }

    void finish() {
        underWay = false;
        askNext = asked;
        dueUs = NEVER;
    }

    void onWake() {
        if (dueUs == NEVER) {
            return;
        }
        if (env.nowUs() < dueUs) {
            env.wakeAt(dueUs);
            return;
        }
        if (!underWay && !prepare.getAsBoolean()) {
            dueAt(env.nowUs() + jittered(UNPREPARED_WAIT_US));
            return;
        }
        if (!underWay) {
            underWay = true;
            id = env.random().nextLong();
            attempts = 0;
            wait.reset();
        } else if (++attempts >= replicas.get().size()) {
            wait.grow();
        }
        followedRedirect = false;
        ask();
    }

    void onRedirect(RedirectDecoder redirect) {
        if (!awaits(redirect.batch()) || redirect.leader() < 0) {
            return;
        }
        askNext = redirect.leader();
        if (askNext != asked && !followedRedirect) {
            followedRedirect = true;
            ask();
        } else {
            long retryUs = Math.clamp(redirect.retryMs() * 1_000L, 1, LONGEST_WAIT_US);
            dueAt(Math.max(dueUs, env.nowUs() + jittered(retryUs)));
        }
    }

    private void ask() {
        List<Long> addresses = replicas.get();
        if (!addresses.isEmpty()) {
            asked = askNext % addresses.size();
            askNext = asked + 1;
            request.send(addresses.get(asked), id);
        }
        dueAt(env.nowUs() + jittered(wait.pause()));
    }

    private long jittered(long mostUs) {
        return env.random().nextLong(mostUs / 2, mostUs + 1);
    }

    private void dueAt(long atUs) {
        dueUs = atUs;
        env.wakeAt(atUs);
    }
}
