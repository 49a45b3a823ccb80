package hearthcast.app.cluster;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.BoxInfo;
import hearthcast.box.WatchedLedger;
import hearthcast.box.WatchedLedger.Claim;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.common.process.Child;
import hearthcast.common.process.Children;
import hearthcast.common.process.Resources;
import hearthcast.core.Home;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.ledger.Balance;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.wire.Inbound;
import hearthcast.server.scheduler.Hosted;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.SchedulerClient;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.Verifier;
import hearthcast.transport.media.VerifyingTransport;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.peer.HomeTransport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Three real box processes. One is killed, one paused and one silently cut off: first part way through an upload, then
 * between the ledger's commit of its receipts and the answer. It is one story because a term and a receipt's wait take
 * real time.
 */
@Tag("real-time")
class BoxFaultTest {
    private static final int SEGMENTS = 6;
    private static final int DEADLINE_US = 4_000_000;
    private static final long OUTAGE_US = 3_000_000;

    private enum Fault {
        KILL,
        PAUSE,
        CUT_OFF
    }

    private record Box(long id, Child process, Fault fault) {}

    @TempDir
    Path folder;

    private final Resources resources = new Resources();
    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Loop loop = resources.add(new Loop("viewer", failures::add));
    private final Loop saboteur = resources.add(new Loop("faults", failures::add));
    private final Set<Long> cutOff = ConcurrentHashMap.newKeySet();
    private final Map<Long, Box> strikeMidUpload = new ConcurrentHashMap<>();
    private final List<Claim> proven = new CopyOnWriteArrayList<>();

    /** Also the proofs that a cut swallowed, which the grant's next total makes good. */
    private final List<Claim> verified = new CopyOnWriteArrayList<>();

    private Neighbourhood cluster;
    private Home viewer;
    private HomeTransport transfers;
    private int title;

    @AfterEach
    void stop() {
        resources.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void aBoxThatFailsMidUploadCostsNoSegmentAndMidReceiptCostsNoCredit() throws Exception {
        cluster = resources.add(new Neighbourhood(folder.resolve("cluster"), droppingCutOffBoxes()));
        WatchedLedger ledger = new WatchedLedger(loop, cluster.dir(), cutOff::contains);
        title = cluster.publish("film", SEGMENTS, false);
        List<Box> boxes = startBoxes();
        boxes.forEach(box -> ledger.insteadOfNextAnswer(box.id, () -> strike(box)));
        startViewer();
        SchedulerClient scheduler = resources.add(new SchedulerClient(cluster.dir()));
        eventually("all boxes hold the title", () -> leastCopies(scheduler) == boxes.size());

        eventually("each box has earned a receipt", () -> {
            playAll();
            return proven.stream().map(Claim::box).distinct().count() == boxes.size();
        });
        List<Claim> earned = List.copyOf(proven);
        playAll();

        boxes.forEach(box -> strikeMidUpload.put(box.id, box));
        eventually("each box has failed in the middle of an upload", () -> {
            playAll();
            return strikeMidUpload.isEmpty();
        });

        for (Box box : boxes) {
            eventually(box + " has its receipts answered", () -> ledger.hasAnswered(box.id));
        }
        eventually(
                "all that was earned is submitted",
                () -> earned.stream()
                        .allMatch(lease ->
                                ledger.submittedBy(lease.box()).stream().anyMatch(receipt -> covers(receipt, lease))));
        for (Box box : boxes) {
            assertThat(ledger.submittedBy(box.id))
                    .hasSizeGreaterThan(Set.copyOf(ledger.submittedBy(box.id)).size());
            eventually(box + " is credited once for each receipt", () -> {
                Set<Claim> distinct = Set.copyOf(ledger.submittedBy(box.id));
                long bytes = distinct.stream().mapToLong(Claim::bytes).sum();
                return ledger.balance(box.id).equals(new Balance(box.id, distinct.size(), bytes));
            });
            for (Claim lease : verified) {
                assertThat(Set.copyOf(ledger.submittedBy(box.id)))
                        .filteredOn(receipt -> covers(receipt, lease))
                        .as("the receipts for %s", lease)
                        .hasSizeLessThanOrEqualTo(1);
            }
            assertThat(box.process.hasCrashed()).as(box.process.logTail()).isFalse();
        }

        double copiedBefore = cluster.status(cluster.scheduler()).sum("scheduler_fills");
        eventually("all boxes lend the title again", () -> leastCopies(scheduler) == boxes.size());
        assertThat(cluster.status(cluster.scheduler()).sum("scheduler_fills"))
                .as("the killed box's cache survived")
                .isEqualTo(copiedBefore);
    }

    private int leastCopies(SchedulerClient scheduler) {
        return scheduler.explainTitle(title).stream()
                .filter(answer -> answer.published())
                .mapToInt(answer -> answer.leastCopies())
                .sum();
    }

    /**
     * Every request must end in time with the published bytes. There are as many at once as there are slots, since a
     * lone request always goes to the best box and would never reach the others.
     */
    private void playAll() {
        IntStream.range(0, SEGMENTS)
                .mapToObj(sequence -> play(SegmentKey.of(title, 0, sequence)))
                .toList()
                .forEach(played ->
                        assertThat(played.join()).as("in time and whole").isTrue());
    }

    private CompletableFuture<Boolean> play(long key) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        loop.execute(() -> {
            long dueUs = Loop.nowUs() + DEADLINE_US;
            viewer.request(key, DEADLINE_US, false, false, new Requester() {
                @Override
                public void onPlayed(long segment, Segment content, int centralBytes) {
                    result.complete(Loop.nowUs() <= dueUs ? content.content() : new byte[0]);
                }

                @Override
                public void onRefused(Refusal reason, int retryAfterMs) {
                    result.completeExceptionally(new AssertionError("refused: " + reason));
                }
            });
        });
        return result.thenApply(content -> Arrays.equals(content, Neighbourhood.content(key)));
    }

    private void strike(Box box) {
        if (box.fault == Fault.CUT_OFF) {
            cutOff.add(box.id);
        }
        saboteur.execute(() -> {
            switch (box.fault) {
                case KILL -> {
                    box.process.kill();
                    box.process.restart();
                }
                case PAUSE -> {
                    box.process.pause();
                    saboteur.after(OUTAGE_US, box.process::resume);
                }
                case CUT_OFF -> saboteur.after(OUTAGE_US, () -> cutOff.remove(box.id));
            }
        });
    }

    private List<Box> startBoxes() throws Exception {
        Children children = resources.add(new Children());
        resources.add(saboteur); // again, so that nothing is restarted once the children have stopped
        List<Child> processes = new ArrayList<>();
        for (Fault fault : Fault.values()) {
            Path data = folder.resolve(fault.name());
            processes.add(children.start(
                    fault.name(),
                    List.of(
                            "box",
                            "--join=" + cluster.dir().joinFile(),
                            "--data=" + data,
                            "--upload-mbps=4",
                            "--slots=2"),
                    List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
                    folder.resolve(fault + ".log")));
        }
        List<Box> boxes = new ArrayList<>();
        for (Fault fault : Fault.values()) {
            Path info = folder.resolve(fault.name()).resolve(BoxInfo.FILE);
            eventually(info + " is written", () -> Files.exists(info));
            boxes.add(new Box(BoxInfo.read(info.getParent()).id(), processes.get(fault.ordinal()), fault));
        }
        return boxes;
    }

    private void startViewer() throws IOException {
        var join = cluster.dir().join();
        HomeDirectory directory = resources.add(HomeDirectory.start(join, 0, folder.resolve("viewer")));
        var me = cluster.dir().initialKeyring().credentials(HomeId.of(0, 0, 1));
        var transport = new VerifyingTransport(this::dial, Verifier.of(join.manifestPublicKey()));
        DatagramSocket socket = DatagramSocket.bind(loop, Addresses.LOOPBACK);
        transfers = loop.call(() -> new HomeTransport(loop, socket));
        viewer = loop.call(() -> Hosted.start(
                loop,
                socket,
                Wiring.DIRECT,
                env -> new Home(env, me, directory, transport, Tuning.DEFAULT, Witness.NONE, null)));
        loop.run(() -> socket.receive(transfers.before(viewer::onDatagram)));
    }

    /** A connection that a cut has touched stays silent both ways, as if its packets were lost. */
    private Dialer.Call dial(long address, Ticket ticket, int first, int end, Dialer.Receiver receiver) {
        var tap = new Dialer.Receiver() {
            boolean silent = cutOff.contains(ticket.box());
            int received;

            @Override
            public void onBytes(ByteBuffer body) {
                received += body.remaining();
                if (received > Neighbourhood.SEGMENT_BYTES / 10 && received < Neighbourhood.SEGMENT_BYTES / 2) {
                    Box victim = strikeMidUpload.remove(ticket.box());
                    if (victim != null) {
                        strike(victim);
                    }
                }
                silent |= cutOff.contains(ticket.box());
                if (!silent) {
                    receiver.onBytes(body);
                }
            }

            @Override
            public void onTurnedAway(boolean missing) {
                if (!silent) {
                    receiver.onTurnedAway(missing);
                }
            }

            @Override
            public void onBroken() {
                if (!silent) {
                    receiver.onBroken();
                }
            }
        };
        Dialer.Call call = transfers.dial(address, ticket, first, end, tap);
        return proof -> {
            if (proof.bytes() > 0 && !ticket.isCentral()) {
                Claim claim = new Claim(ticket.box(), ticket.term(), ticket.number(), proof.bytes());
                verified.add(claim);
                if (!tap.silent) {
                    proven.add(claim);
                }
            }
            if (!tap.silent) {
                call.close(proof);
            }
        };
    }

    private Wiring droppingCutOffBoxes() {
        return new Wiring() {
            @Override
            public Node wire(Loop unused, Env real, Function<Env, ? extends Node> core) {
                Node shard = core.apply(real);
                return new Node() {
                    @Override
                    public void onDatagram(DirectBuffer datagram, int length, long from) {
                        if (!cutOff.contains(Inbound.claimedHome(datagram, length))) {
                            shard.onDatagram(datagram, length, from);
                        }
                    }

                    @Override
                    public void onWake() {
                        shard.onWake();
                    }
                };
            }
        };
    }

    /** Whether it is the lease's own receipt, or a total of just what was proved for a range that has the lease. */
    private boolean covers(Claim receipt, Claim lease) {
        List<Claim> range = verified.stream()
                .filter(each -> each.box() == receipt.box() && each.term() == receipt.term())
                .filter(each ->
                        Run.grant(each.number()) == Run.grant(receipt.number()) && each.number() <= receipt.number())
                .toList();
        return receipt.equals(lease)
                || (range.contains(lease)
                        && range.stream().mapToLong(Claim::bytes).sum() == receipt.bytes());
    }
}
