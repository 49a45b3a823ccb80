package hearthcast.box;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Balance;
import hearthcast.core.ledger.CreditLog;
import hearthcast.core.ledger.Front;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.SubmitDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongPredicate;
import org.agrona.DirectBuffer;

/** The ledger's own fronts and accounts over a log in memory, so that a test can act between commit and answer. */
public final class WatchedLedger {
    public record Claim(long box, long term, int number, int bytes) {}

    /** Every receipt that arrived, repeats included. */
    public final List<Claim> submitted = new CopyOnWriteArrayList<>();

    private final Loop loop;
    private final Keyring keys;
    private final Accounts accounts = new Accounts();
    private final Map<Long, Runnable> traps = new ConcurrentHashMap<>();
    private final Set<Long> answered = ConcurrentHashMap.newKeySet();

    public WatchedLedger(Loop loop, ClusterDir cluster, LongPredicate isCutOff) {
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
    public void insteadOfNextAnswer(long box, Runnable fault) {
        traps.put(box, fault);
    }

    public boolean hasAnswered(long box) {
        return answered.contains(box);
    }

    public Balance balance(long box) {
        return loop.call(() -> accounts.balance(box));
    }

    public List<Claim> submittedBy(long box) {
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
