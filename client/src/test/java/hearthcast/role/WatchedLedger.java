package hearthcast.role;

import hearthcast.cluster.ClusterDir;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.CreditLog;
import hearthcast.core.ledger.Front;
import hearthcast.core.wire.Inbound;
import hearthcast.net.DatagramSocket;
import hearthcast.net.Loop;
import hearthcast.net.LoopEnv;
import hearthcast.wire.SettledDecoder;
import hearthcast.wire.SubmitDecoder;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;

/** The ledger's own fronts and accounts over a log in memory, so that a test can act between commit and answer. */
final class WatchedLedger {
    record Claim(long box, long term, int number, int bytes) {}

    /** Every receipt that arrived, repeats included. */
    final List<Claim> submitted = new CopyOnWriteArrayList<>();

    private final Loop loop;
    private final Keyring keys;
    private final Accounts accounts = new Accounts();
    private final Map<Long, Runnable> traps = new ConcurrentHashMap<>();
    private final Set<Long> answered = ConcurrentHashMap.newKeySet();

    WatchedLedger(Loop loop, ClusterDir cluster, LongPredicate isCutOff) {
        this.loop = loop;
        this.keys = cluster.initialKeyring();
        for (int replica = 0; replica < 3; replica++) {
            int index = replica;
            DatagramSocket socket = DatagramSocket.bind(
                    loop, cluster.spec().ledgers().get(index).address());
            loop.run(() -> {
                LoopEnv env = new LoopEnv(loop, (to, datagram, length) -> {
                    long box = Inbound.claimedHome(datagram, length);
                    Inbound answer = new Inbound();
                    boolean settles = answer.frame(datagram, length) && answer.type() == SettledDecoder.TEMPLATE_ID;
                    Runnable trap = settles ? traps.remove(box) : null;
                    if (trap != null) {
                        trap.run();
                    } else if (!isCutOff.test(box)) {
                        if (settles) {
                            answered.add(box);
                        }
                        socket.send(to, datagram, length);
                    }
                });
                Front front = new Front(env, 0, index, () -> keys, log(index));
                env.start(front);
                socket.receive((datagram, length, from) -> {
                    if (!isCutOff.test(Inbound.claimedHome(datagram, length))) {
                        note(datagram, length);
                        front.onDatagram(datagram, length, from);
                    }
                });
            });
        }
    }

    /** The box's next batch is committed, its answer is lost, and the fault strikes. */
    void insteadOfNextAnswer(long box, Runnable fault) {
        traps.put(box, fault);
    }

    boolean hasAnswered(long box) {
        return answered.contains(box);
    }

    Balance balance(long box) {
        return loop.call(() -> accounts.balance(box));
    }

    List<Claim> submittedBy(long box) {
        return submitted.stream().filter(claim -> claim.box == box).toList();
    }

    private CreditLog log(int replica) {
        return new CreditLog() {
            @Override
            public int leader() {
                return replica;
            }

            @Override
            public void append(byte[] entry, Completion completion) {
                loop.execute(() -> completion.onCommitted(accounts.apply(ByteBuffer.wrap(entry))));
            }
        };
    }

    private void note(DirectBuffer datagram, int length) {
        Inbound inbound = new Inbound();
        if (inbound.open(datagram, length, keys, new Mac()) && inbound.type() == SubmitDecoder.TEMPLATE_ID) {
            for (SubmitDecoder.ReceiptsDecoder receipt :
                    inbound.read(new SubmitDecoder()).receipts()) {
                submitted.add(new Claim(inbound.home(), receipt.term(), receipt.number(), receipt.bytes()));
            }
        }
    }
}
