package hearthcast.server.directory;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ServerSettings;
import hearthcast.core.cap.Quota;
import hearthcast.core.cap.Reservations;
import hearthcast.core.cap.ShareLease;
import hearthcast.transport.net.KernelClock;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an origin's {@link ShareLease} over the servers' admin ports. Thread-safe, and takes no other lock under its own. */
public final class OriginShare {
    private static final Logger LOG = LoggerFactory.getLogger(OriginShare.class);
    private static final Duration POLL_EVERY = Duration.ofMillis(100);

    /** A call that is given up costs a new handshake, which is the last thing that many busy servers need. */
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** Control is only three, and should soon be heard again after a partition. */
    private static final Duration PATIENCE_WITH_CONTROL = Duration.ofSeconds(5);

    private final AdminClient client;
    private final Executor threads;
    private final Function<ServerSettings, String> seatUnder;
    private final ShareLease<Server> lease;

    /** The grantors to which a call is under way, each with the renewals that wait for the next. */
    private final Map<Server, List<ShareLease.Renewal<Server>>> waiting = new HashMap<>();

    private volatile Server me;
    private volatile String seat;
    private volatile Runnable listener = () -> {};
    private volatile @Nullable Reservations reservations;
    private boolean isListed;

    OriginShare(
            AdminClient client,
            Executor threads,
            Server listed,
            Function<ServerSettings, String> seatUnder,
            ServerSettings settings) {
        this.client = client;
        this.threads = threads;
        this.seatUnder = seatUnder;
        seat = seatUnder.apply(settings);
        me = listed;
        isListed = settings.cap().admits(listed.index(), seat);
        lease = new ShareLease<>(listed.index(), settings.capTable(), KernelClock.sinceBootUs());
    }

    /** What this origin may send at this moment. */
    public synchronized long bytesPerS() {
        return isListed ? lease.bytesPerS(KernelClock.sinceBootUs()) : 0;
    }

    /** See {@link Reservations.Share#lastingBytesPerS}. */
    public synchronized long lastingBytesPerS() {
        return isListed ? lease.lastingBytesPerS(KernelClock.sinceBootUs(), Quota.TERM_US) : 0;
    }

    /** No lower share is confirmed while these are overdrawn. */
    public void answerFor(Reservations made) {
        reservations = made;
    }

    boolean isOverdrawn() {
        Reservations made = reservations;
        return made != null && made.isOverdrawn();
    }

    /** The one listener runs several times a second, and whenever a grantor answers. */
    public void onRenewal(Runnable task) {
        listener = task;
    }

    /** While the origin takes no requests, the others get its share. */
    public synchronized void lend(boolean on) {
        lease.lend(on, KernelClock.sinceBootUs());
    }

    synchronized boolean standsBack() {
        return lease.standsBack(KernelClock.sinceBootUs());
    }

    String seat() {
        return seat;
    }

    synchronized void follow(ServerSettings settings) {
        Server listed = settings.capTable().origins().get(me.index());
        seat = seatUnder.apply(settings);
        isListed = listed != null && listed.isSameAs(me) && settings.cap().admits(me.index(), seat);
        if (listed != null && isListed) {
            me = listed;
        }
        lease.follow(settings.capTable(), KernelClock.sinceBootUs());
    }

    synchronized boolean mayConfirm() {
        return lease.mayConfirm(KernelClock.sinceBootUs());
    }

    synchronized ShareLease.Leave answer(LeaseCalls.Call call) {
        return lease.onRenewal(call.origin(), call.termsVersion(), call.binding(), KernelClock.sinceBootUs());
    }

    /** One turn of a background loop. */
    void renew() throws InterruptedException {
        poll().forEach(renewal -> renewal.grantors().forEach(grantor -> enqueue(grantor, renewal)));
        listener.run();
        Thread.sleep(POLL_EVERY);
    }

    private synchronized List<ShareLease.Renewal<Server>> poll() {
        return isListed ? lease.poll(KernelClock.sinceBootUs()) : List.of();
    }

    /** One call at a time to each grantor, so that the work does not grow as they slow down. */
    private synchronized void enqueue(Server grantor, ShareLease.Renewal<Server> renewal) {
        if (!waiting.containsKey(grantor)) {
            threads.execute(() -> {
                for (var due = take(grantor);
                        !due.isEmpty() && !Thread.currentThread().isInterrupted();
                        due = take(grantor)) {
                    ask(grantor, due);
                }
            });
        }
        waiting.computeIfAbsent(grantor, _ -> new ArrayList<>()).add(renewal);
    }

    private synchronized List<ShareLease.Renewal<Server>> take(Server grantor) {
        List<ShareLease.Renewal<Server>> due = waiting.remove(grantor);
        if (due == null || due.isEmpty()) {
            return List.of();
        }
        waiting.put(grantor, new ArrayList<>());
        return due;
    }

    /** The answer comes after all of these began, so its amount holds for each. */
    private void ask(Server grantor, List<ShareLease.Renewal<Server>> due) {
        try {
            Duration patience = grantor.role() == Role.CONTROL ? PATIENCE_WITH_CONTROL : PATIENCE;
            ShareLease.Leave leave = LeaseCalls.send(client.withTimeout(patience), me, seat, grantor, due.getLast());
            ShareLease.Leave amount = new ShareLease.Leave(leave.bytesPerS(), false);
            synchronized (this) {
                due.subList(0, due.size() - 1).forEach(earlier -> lease.onLeave(earlier, grantor, amount));
                lease.onLeave(due.getLast(), grantor, leave);
            }
            listener.run();
        } catch (IOException | BadInput e) {
            LOG.trace("No lease from {}: {}", grantor.name(), e.getMessage());
        }
    }
}
