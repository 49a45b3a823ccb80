package hearthcast.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.TimeDuration;

/**
 * Raft makes progress only while calls take less than its election timeout, so this doubles whenever an answer comes too late. Silence
 * leaves it alone, so that a dead or cut-off peer slows no election. Thread-safe.
 */
final class ElectionTimeout implements DivisionProperties {
    static final Duration HALVES_AFTER = Duration.ofSeconds(15);
    private static final int MOST_DOUBLINGS = 3;

    /** Enough for a vote on disks that are just within {@link Stall#STORING}. */
    private static final int MOST_FOR_VOTES = 6;

    private final DivisionProperties usual;
    private final RaftProperties settings;
    private final LongSupplier clockNs;
    private int doublings;
    private long raisedNs;
    private long neededNs;

    ElectionTimeout(DivisionProperties usual, RaftProperties settings, LongSupplier clockNs) {
        this.settings = settings;
        this.usual = usual;
        this.clockNs = clockNs;
        raisedNs = clockNs.getAsLong();
        neededNs = raisedNs;
    }

    /** Call before the server starts. Ratis asks for its timeouts at each use, but has no setting that changes them. */
    static ElectionTimeout installIn(RaftServer.Division division) {
        ElectionTimeout timeout = new ElectionTimeout(
                division.properties(), division.getRaftServer().getProperties(), System::nanoTime);
        try {
            Field field = division.getClass().getDeclaredField("divisionProperties");
            field.setAccessible(true);
            field.set(division, timeout);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Ratis keeps its timeouts elsewhere", e);
        }
        return timeout;
    }

    /** A peer has answered a pre-vote or a beat. All calls that one pause held up count as one. */
    synchronized void onAnswer(long askedNs) {
        long nowNs = clockNs.getAsLong();
        long leastNs = minRpcTimeout().toLong(TimeUnit.NANOSECONDS);
        if (nowNs - askedNs > leastNs / 2) {
            doublings = doublings();
            neededNs = nowNs;
        }
        if (nowNs - askedNs > leastNs && askedNs - raisedNs >= 0) {
            raiseTo(Math.max(doublings, Math.min(MOST_DOUBLINGS, doublings + 1)));
        }
    }

    /** A vote has been stored, here or at a peer. Each that comes too late costs a whole election, so the next gets all that this took. */
    synchronized void onVoted(long askedNs) {
        onAnswer(askedNs);
        long tookNs = clockNs.getAsLong() - askedNs;
        while (doublings() < MOST_FOR_VOTES && minRpcTimeout().toLong(TimeUnit.NANOSECONDS) < tookNs) {
            neededNs = clockNs.getAsLong();
            raiseTo(doublings + 1);
        }
    }

    private void raiseTo(int more) {
        doublings = more;
        raisedNs = clockNs.getAsLong();
        // Until it first has a leader, Ratis goes by these instead.
        if (minRpcTimeout().compareTo(Rpc.firstElectionTimeoutMin(settings)) > 0) {
            Rpc.setFirstElectionTimeoutMax(settings, maxRpcTimeout());
            Rpc.setFirstElectionTimeoutMin(settings, minRpcTimeout());
        }
    }

    /** How many times the usual it is. */
    synchronized int factor() {
        return 1 << doublings();
    }

    @Override
    public TimeDuration minRpcTimeout() {
        return usual.minRpcTimeout().multiply(factor());
    }

    @Override
    public TimeDuration maxRpcTimeout() {
        return usual.maxRpcTimeout().multiply(factor());
    }

    @Override
    public TimeDuration rpcSleepTime() {
        return usual.rpcSleepTime();
    }

    @Override
    public TimeDuration rpcSlownessTimeout() {
        return usual.rpcSlownessTimeout();
    }

    private int doublings() {
        return (int) Math.max(0, doublings - (clockNs.getAsLong() - neededNs) / HALVES_AFTER.toNanos());
    }
}
