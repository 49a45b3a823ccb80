package hearthcast.lab.bench.ledger;

import hearthcast.core.ledger.Submitter;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.RedirectDecoder;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One thread of load. Like a real box, each of its boxes has one batch out at a time and resends it until answered;
 * unlike them, they share what they learn about the leader. Its loop's thread owns it.
 */
final class LedgerDriver {
    private static final long TICK_US = 1_000;
    private static final long RESEND_US = 1_000_000;

    /** Under an election's length, so that an outage's length is the ledger's own. */
    private static final long TRY_ANOTHER_US = 250_000;

    private static final long NOT_ASKED = Long.MAX_VALUE;
    private static final int MAX_SENDS_PER_TICK = 512;
    private static final int SENDS_PER_SOCKET = 8;
    private static final int MAX_UNANSWERED = 50_000;
    private static final int FILL_UNANSWERED = 4_000;

    private record Sent(long id, int box, Earnings.Batch batch, long dueUs, long sentUs) {}

    private final Loop loop;
    private final Earnings earnings;
    private final Keyring keys;
    private final List<List<Long>> groups;
    private final int[] leaders;

    /** For each group, the first send since it last answered or another replica was chosen. */
    private final long[] askedAtUs;

    /** The same, whichever replicas were asked. */
    private final long[] silentSinceUs;

    private final List<DatagramSocket> sockets = new ArrayList<>();
    private final LoopEnv env;
    private final Submitter submitter = new Submitter();
    private final Inbound inbound = new Inbound();
    private final Mac mac = new Mac();
    private final SettledDecoder settled = new SettledDecoder();
    private final RedirectDecoder redirect = new RedirectDecoder();
    private final Long2ObjectHashMap<Sent> unanswered = new Long2ObjectHashMap<>();
    private final Deque<Sent> bySendTime = new ArrayDeque<>();
    private final BitSet busy = new BitSet();

    private LedgerTally tally = new LedgerTally();
    private long sends;
    private long nextId;
    private int unfilled;
    private double dueUs;
    private double gapUs;
    private long untilUs;

    /** Binds one socket for each IPv4 address given. */
    LedgerDriver(Loop loop, Earnings earnings, Keyring keys, List<List<Long>> groups, int[] sources) {
        this.loop = loop;
        this.earnings = earnings;
        this.keys = keys;
        this.groups = groups;
        this.leaders = new int[groups.size()];
        this.askedAtUs = new long[groups.size()];
        this.silentSinceUs = new long[groups.size()];
        Arrays.fill(askedAtUs, NOT_ASKED);
        Arrays.fill(silentSinceUs, NOT_ASKED);
        this.env = new LoopEnv(loop, this::sendFromNextSocket);
        this.nextId = env.random().nextLong();
        for (int source : sources) {
            sockets.add(DatagramSocket.bind(loop, Address.of(source, 0)));
            sockets.getLast().receive(this::onDatagram);
        }
        loop.after(TICK_US, this::tick);
    }

    /** Gives every box its first batch, as fast as the ledger answers. */
    void fill() {
        unfilled = earnings.count();
    }

    /** Sends batches from boxes picked at random, on a schedule that does not wait for answers. */
    void offer(double batchesPerS, long fromUs, long toUs) {
        gapUs = 1e6 / batchesPerS;
        dueUs = (double) fromUs;
        untilUs = toUs;
    }

    void stopOffering() {
        untilUs = 0;
    }

    boolean isIdle() {
        return unfilled == 0 && dueUs >= (double) untilUs && unanswered.isEmpty();
    }

    LedgerTally takeTally() {
        LedgerTally taken = tally;
        tally = new LedgerTally();
        return taken;
    }

    private void tick() {
        long nowUs = Loop.nowUs();
        long lastSend = sends + MAX_SENDS_PER_TICK;
        while (sends < lastSend && !bySendTime.isEmpty() && isDone(bySendTime.getFirst(), nowUs)) {
            resendIfUnanswered(bySendTime.removeFirst(), nowUs);
        }
        while (sends < lastSend && unfilled > 0 && unanswered.size() < FILL_UNANSWERED) {
            start(--unfilled, nowUs, nowUs);
        }
        int most = Math.min(MAX_UNANSWERED, Math.ceilDiv(earnings.count(), 2));
        while (sends < lastSend && dueUs < (double) Math.min(nowUs, untilUs) && unanswered.size() < most) {
            int box = env.random().nextInt(earnings.count());
            if (!busy.get(box)) {
                start(box, (long) dueUs, nowUs);
                dueUs += gapUs;
            }
        }
        loop.after(sends == lastSend ? 1 : TICK_US, this::tick);
    }

    private boolean isDone(Sent sent, long nowUs) {
        return nowUs - sent.sentUs() >= RESEND_US || !unanswered.containsKey(sent.id());
    }

    private void start(int box, long atUs, long nowUs) {
        busy.set(box);
        send(new Sent(nextId++, box, earnings.nextBatch(box), atUs, nowUs));
    }

    private void resendIfUnanswered(Sent sent, long nowUs) {
        if (unanswered.containsKey(sent.id())) {
            tally.resent++;
            send(new Sent(sent.id(), sent.box(), sent.batch(), sent.dueUs(), nowUs));
        }
    }

    private void send(Sent sent) {
        unanswered.put(sent.id(), sent);
        bySendTime.addLast(sent);
        Earnings.Batch batch = sent.batch();
        int group = HomeId.ledgerGroup(batch.box().id());
        if (askedAtUs[group] < sent.sentUs() - TRY_ANOTHER_US) {
            trust(group, leaders[group] + 1);
        }
        askedAtUs[group] = Math.min(askedAtUs[group], sent.sentUs());
        silentSinceUs[group] = Math.min(silentSinceUs[group], sent.sentUs());
        submitter.send(env, groups.get(group).get(leaders[group]), batch.box(), sent.id(), batch.receipts());
    }

    private void sendFromNextSocket(long to, DirectBuffer datagram, int length) {
        sockets.get((int) (sends++ / SENDS_PER_SOCKET % sockets.size())).send(to, datagram, length);
    }

    private void onDatagram(DirectBuffer datagram, int length, long from) {
        if (!inbound.open(datagram, length, keys, mac)) {
            tally.wrong++;
        } else if (inbound.type() == SettledDecoder.TEMPLATE_ID) {
            onSettled(inbound.read(settled));
        } else if (inbound.read(redirect).leader() >= 0) {
            int group = HomeId.ledgerGroup(inbound.home());
            // A replica may go on naming a dead leader for a while; hearing that again is no news.
            if (from == groups.get(group).get(leaders[group])) {
                trust(group, redirect.leader());
            }
        }
    }

    private void onSettled(SettledDecoder answer) {
        Sent sent = unanswered.remove(answer.batch());
        if (sent == null) {
            return;
        }
        long nowUs = Loop.nowUs();
        busy.clear(sent.box());
        int group = HomeId.ledgerGroup(inbound.home());
        tally.onSettled(sent.batch().fresh(), sent.dueUs(), silentSinceUs[group], nowUs);
        askedAtUs[group] = NOT_ASKED;
        silentSinceUs[group] = NOT_ASKED;
        int credited = 0;
        for (SettledDecoder.VerdictsDecoder verdict : answer.verdicts()) {
            credited += verdict.verdict() == Verdict.CREDITED ? 1 : 0;
        }
        tally.wrong += Math.abs(sent.batch().receipts().size() - credited);
    }

    private void trust(int group, int replica) {
        leaders[group] = replica % groups.get(group).size();
        askedAtUs[group] = NOT_ASKED;
    }
}
