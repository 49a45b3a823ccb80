package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.client.directory.Inquirer.Answer;
import hearthcast.client.directory.Inquirer.Call;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.auth.Credentials;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries a home's polls and reports to its schedulers: by datagram where that works, which costs them far less, and otherwise by HTTP.
 * Thread-safe.
 *
 * <p>A shard that leaves a call unanswered gets no more until it has passed a <em>trial</em>, with the largest datagram both ways.
 * Trials are ever rarer, and nothing that is waited for makes one. So a way that drops large packets, a firewall or a scheduler of
 * 0.6.0 delays one call.
 */
public final class Courier {
    /** The target of a call by datagram whose body is a home's packed words. */
    public static final String WORDS = "/words";

    /** Both tries are over before a {@link SecondOpinions second opinion} is sought. */
    private static final long FIRST_PATIENCE_MS = 150;

    /** Over a round trip by satellite. */
    private static final long MOST_PATIENCE_MS = 1_000;

    private static final long FIRST_REST_MS = 60_000;
    private static final long LONGEST_REST_MS = 3_600_000;

    public interface Http {
        byte[] call() throws IOException;
    }

    /** The call has failed, but its datagram may have been taken. */
    static final class MayHaveArrived extends IOException {
        private static final long serialVersionUID = 1;

        MayHaveArrived(Exception cause) {
            super(cause.getMessage(), cause);
        }
    }

    /** How datagrams fare at one shard. */
    private static final class Dealings {
        final Backoff rests = new Backoff(FIRST_REST_MS, LONGEST_REST_MS, 2);
        long patienceMs = FIRST_PATIENCE_MS;
        long cookie;
        boolean hasFailed;
        long restsUntilMs;
    }

    private final LongSupplier clockMs;
    private final Map<URI, Long> shards = new ConcurrentHashMap<>();
    private final Map<Long, Dealings> dealings = new ConcurrentHashMap<>();
    private final Set<URI> doubted = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Inquirer inquirer;
    private volatile @Nullable Credentials me;

    public Courier(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    public void sendThrough(Inquirer datagrams) {
        inquirer = datagrams;
    }

    public void sealAs(Credentials current) {
        me = current;
    }

    /** This shard, if any, is of the scheduler at this address. */
    public void locate(URI source, @Nullable Long shard) {
        shards.compute(source, (_, _) -> shard);
    }

    /** Calls go there by HTTP until one succeeds, so that a home leaves a scheduler from which it can get nothing long. */
    void doubtHttpAt(URI source) {
        doubted.add(source);
    }

    /** Blocks, and returns the reply's body. {@code mayWait} is whether there is time for a trial. */
    public byte[] carry(URI source, Call call, boolean mayWait, Http http) throws IOException {
        Long shard = shards.get(source);
        Inquirer datagrams = inquirer;
        Credentials current = me;
        if (shard == null
                || datagrams == null
                || current == null
                || doubted.contains(source)
                || call.target().length() + call.body().length > Inquirer.MOST_BYTES) {
            return byHttp(source, http, false);
        }
        Dealings with = dealings.computeIfAbsent(shard, _ -> new Dealings());
        long sentMs = clockMs.getAsLong();
        boolean isTrial;
        long cookie;
        long patienceMs;
        boolean isWorthIt;
        synchronized (with) {
            isTrial = with.hasFailed;
            cookie = with.cookie;
            patienceMs = isTrial ? MOST_PATIENCE_MS : with.patienceMs;
            isWorthIt = isTrial ? mayWait && sentMs >= with.restsUntilMs : call.body().length == 0 || cookie != 0;
        }
        if (!isWorthIt) {
            return byHttp(source, http, false);
        }
        Answer answer = datagrams.ask(shard, current, call, cookie, isTrial, patienceMs);
        note(with, answer, isTrial, sentMs);
        byte[] body = answer == null ? null : answer.body();
        return body != null ? body : byHttp(source, http, answer == null || !answer.isOnlyTry());
    }

    /** Tells a scheduler these words by datagram alone, for when its TCP port fails. Blocks. The first try only brings a cookie. */
    public void say(URI source, List<Long> words) {
        Long shard = shards.get(source);
        Inquirer datagrams = inquirer;
        Credentials current = me;
        if (shard == null || datagrams == null || current == null) {
            return;
        }
        ByteBuffer body = ByteBuffer.allocate(words.size() * Long.BYTES);
        words.forEach(body::putLong);
        Call call = new Call(WORDS, body.array());
        try {
            Answer declined = datagrams.ask(shard, current, call, 0, false, MOST_PATIENCE_MS);
            if (declined != null) {
                var _ = datagrams.ask(shard, current, call, declined.cookie(), false, MOST_PATIENCE_MS);
            }
        } catch (InterruptedIOException closing) {
            // Nothing depends on its arrival.
        }
    }

    private void note(Dealings with, @Nullable Answer answer, boolean isTrial, long sentMs) {
        long nowMs = clockMs.getAsLong();
        synchronized (with) {
            if (answer == null || (isTrial && answer.body() == null)) {
                with.hasFailed = true;
                with.restsUntilMs = nowMs + with.rests.next(ThreadLocalRandom.current());
            } else {
                with.hasFailed &= !isTrial;
                with.cookie = answer.cookie();
                with.patienceMs = Math.clamp(2 * (nowMs - sentMs), FIRST_PATIENCE_MS, MOST_PATIENCE_MS);
                if (isTrial) {
                    with.rests.reset();
                }
            }
        }
    }

    private byte[] byHttp(URI source, Http http, boolean mayHaveArrived) throws IOException {
        try {
            byte[] reply = http.call();
            doubted.remove(source);
            return reply;
        } catch (IOException | BadInput e) {
            doubtHttpAt(source);
            if (mayHaveArrived) {
                throw new MayHaveArrived(e);
            }
            throw e;
        }
    }
}
