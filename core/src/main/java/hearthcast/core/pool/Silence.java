package hearthcast.core.pool;

import hearthcast.protocol.Backoff;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.AnswerDecoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * When a home may next send to a server that has not been answering. All its asks and knocks share this, however many pools and
 * requests it has. The pause is half as long as it has tried in vain, up to one that shards set by the number of their homes. So a
 * large fleet that gets no answers sends no more than in calm, and a small one soon finds its shards again.
 * Other regions' shards have turns of their own, or a region that stays dead would take them all.
 * See journal/unanswered-fleets.md.
 */
public final class Silence {
    /** One that is held back looks again this often, since an answer to another ends the silence. */
    private static final long LOOK_US = 250_000;

    /** Each server gets so many first, so that a dead one keeps the home from no other. */
    private static final int FREE_TRIES = 2;

    /** For one request's time, datagrams may only have been lost. */
    private static final long GRACE_US = 2_000_000;

    /** A home that has sent nothing for longer than this, after it could have, was not waiting for an answer. */
    private static final long WAITED_US = 1_000_000;

    /** The server that was tried last waits so much longer, which lets a pool that needs another go first. */
    private static final long YIELD_US = 50_000;

    /** A home that plays asks about this often. */
    private static final long CALM_US = 25_000_000;

    /** A shard that gives no pass says nothing of how many homes it has. */
    private static final long UNTOLD_US = 1_000_000;

    private static final int STANDING_TURNS_PER_TRY = 2;

    private static final class Turn {
        long nextUs = Times.LONG_AGO;
        long last;
    }

    private final Turn near = new Turn();
    private final Turn far = new Turn();

    /** Each server, as often as it has been tried for free. */
    private final List<Long> tried = new ArrayList<>(0);

    private long longestUs = CALM_US;
    private boolean isTold;
    private long silentUs;
    private long sentUs = Times.LONG_AGO;
    private boolean wasExcused;

    /** Now, if it may send there. Otherwise when to look again. */
    public long dueUs(long server, boolean isFar, long nowUs) {
        Turn turn = isFar ? far : near;
        return isPausing() && !isFree(server)
                ? Math.clamp(turn.nextUs + (server == turn.last ? YIELD_US : 0), nowUs, nowUs + LOOK_US)
                : nowUs;
    }

    public void onSent(long server, boolean isFar, long nowUs, RandomGenerator random) {
        if (isFree(server)) {
            tried.add(server);
            if (isPausing()) {
                return;
            }
        }
        Turn turn = isFar && isPausing() ? far : near;
        if (turn.equals(near)) {
            silentUs += sentUs == Times.LONG_AGO ? 0 : Math.min(nowUs, near.nextUs + WAITED_US) - sentUs;
            sentUs = nowUs;
        }
        turn.last = server;
        turn.nextUs =
                nowUs + (isPausing() ? Backoff.jittered(Math.min(longestUs, (silentUs - GRACE_US) / 2), 0, random) : 0);
    }

    /** A shard of the home's region has answered. In a flood some always do, so one answer only halves the pause. */
    void onAnswer(long shard) {
        silentUs = Math.min(silentUs, GRACE_US + 2 * longestUs) / 2;
        tried.removeIf(each -> each == shard || !isPausing());
        silentUs = isPausing() ? silentUs : 0;
        sentUs = Times.LONG_AGO;
        near.nextUs = Times.LONG_AGO;
        far.nextUs = Times.LONG_AGO;
        wasExcused = false;
    }

    /** The same, with an ask's answer. A shard that has just started, or hears few of its homes, does not know how many it has. */
    public void onAnswer(long shard, AnswerDecoder answer) {
        AnswerLayout layout = AnswerLayout.of(answer);
        if (layout != null && layout.ration() != null) {
            long toldUs =
                    Math.clamp((long) STANDING_TURNS_PER_TRY * layout.ration().spacingUs(), 0, CALM_US);
            longestUs = isTold && (answer.flags().young() || isPausing()) ? Math.max(longestUs, toldUs) : toldUs;
            isTold = true;
        } else if (!isTold) {
            longestUs = UNTOLD_US;
        }
        onAnswer(shard);
    }

    /** A server elsewhere has answered, which says nothing of the region's own. */
    void onAnswerAbroad(long server) {
        tried.removeIf(each -> each == server);
    }

    /** A box or an origin has been heard. If it is the first since the pauses began, the home's own line may have been down. */
    void onLineWorks(long nowUs) {
        if (isPausing() && !wasExcused) {
            wasExcused = true;
            near.nextUs = Math.min(near.nextUs, nowUs);
        }
    }

    private boolean isPausing() {
        return silentUs > GRACE_US;
    }

    private boolean isFree(long server) {
        return Collections.frequency(tried, server) < FREE_TRIES;
    }
}
