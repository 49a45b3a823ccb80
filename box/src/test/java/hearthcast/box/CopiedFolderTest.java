package hearthcast.box;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.box.cli.BoxCommand;
import hearthcast.box.receipts.FileReceiptStore;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.common.io.Hours;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.ledger.Balance;
import hearthcast.protocol.Address;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.message.JoinDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real boxes on copies of one folder. No shard hears two of them, so none can turn a copy away. */
class CopiedFolderTest implements Wiring {
    private static final int SLOTS = 2;
    private static final int RECEIPT_BYTES = 1_000;

    /** A box that has not yet heard the ledger joins with such a term, which expires no other. Its next try does. */
    private static final long FIRST_BLIND_TERM = 1L << 62;

    private record Joining(long term, int slots) {}

    @TempDir
    Path folder;

    private final Resources resources = new Resources();

    /** By the box's port. */
    private final Map<Integer, Joining> joinings = new ConcurrentHashMap<>();

    private Neighbourhood cluster;
    private WatchedLedger ledger;
    private Path original;
    private Path copy;
    private DeviceToken token;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = resources.add(new Neighbourhood(folder.resolve("cluster"), this));
        ledger = new WatchedLedger(resources.add(new Loop("ledger")), cluster.dir(), _ -> false);
        original = folder.resolve("original");
        copy = folder.resolve("copy");
    }

    @AfterEach
    void stop() {
        resources.close();
    }

    @Test
    void copiesAtDifferentShardsTogetherKeepToTheSlotsOfOne() throws Exception {
        long segment = SegmentKey.of(cluster.publish("film", 1, false), 0, 0);
        start(original).close();
        copyFolder();
        try (BoxProcess first = start(original);
                BoxProcess second = start(copy)) {
            assertThat(awaitOffer(first).slots + awaitOffer(second).slots)
                    .as("slots that shards were offered")
                    .isEqualTo(SLOTS);
            assertThat(page(second, "/health")).contains("copied or moved", "--moved", "delete identity.json");
            eventually(
                    "the copy plays",
                    () -> second.fetcher()
                            .fetch(segment, Duration.ofSeconds(4), true, false)
                            .handle((_, refusal) -> refusal == null)
                            .join());
        }

        Files.delete(copy.resolve("identity.json"));
        try (BoxProcess enrolledAnew = start(copy)) {
            assertThat(enrolledAnew.info().id())
                    .isNotEqualTo(BoxInfo.read(original).id());
            assertThat(offersNothing(enrolledAnew)).isFalse();
        }
    }

    @Test
    void aCopyExpiresNoReceiptAndSettlesNoneTwiceOnceItIsSaidToHaveMoved() throws Exception {
        long term = lend(original);
        long id = BoxInfo.read(original).id();
        copyFolder();
        earn(original, term, 1);

        assertThat(lend(copy)).as("the copy's term").isZero();
        settle(original);
        assertThat(ledger.balance(id).receipts()).as("credited").isEqualTo(2);

        String join = "--join=" + cluster.dir().joinFile();
        assertThat(new CommandLine(new BoxCommand()).execute(join, "--data=" + copy, "--moved"))
                .isZero();
        settle(copy);
        assertThat(ledger.submittedBy(id)).hasSizeGreaterThan(2);
        assertThat(ledger.balance(id)).isEqualTo(new Balance(id, 2, 2 * RECEIPT_BYTES));
    }

    @Test
    void aSecondBoxThatIsMadeFromACopyLeavesTheFirstItsReceiptsAndItsKey() throws Exception {
        lend(original);
        copyFolder();
        Files.delete(copy.resolve("identity.json"));

        try (BoxProcess second = start(copy)) {
            assertThat(page(second, "/metrics")).contains("hearthcast_box_receipts_held 0");
        }
        assertThat(copy).isDirectoryNotContaining("glob:**/identity.former-*");
    }

    @Test
    void aCopyWithTheOriginalsTokenStaysACopyThoughItsIdentityIsDeleted() throws Exception {
        lend(original);
        copyFolder();
        Files.delete(copy.resolve("identity.json"));
        token = new DeviceToken(BoxInfo.read(original).id(), "ash", "never shown to control");

        try (BoxProcess second = start(copy)) {
            assertThat(page(second, "/health")).contains("copied or moved", "a token of its own");
            assertThat(offersNothing(second)).isTrue();
            assertThat(page(second, "/metrics")).contains("hearthcast_box_receipts_held 1");
        }
    }

    @Test
    void aSecondBoxIsNoCopyThoughItsFirstStartCouldNotMakeItsSeal() throws Exception {
        lend(original);
        copyFolder();
        Files.delete(copy.resolve("identity.json"));
        Path inTheWay = Files.createDirectory(copy.resolve(".seal0"));
        start(copy).close();
        Files.delete(inTheWay);

        assertThat(lend(copy)).isNotZero();
    }

    /** Runs a box until it has earned a receipt, which stays on its disk. Returns the term, or 0 if it offers nothing. */
    private long lend(Path data) throws Exception {
        long term;
        try (BoxProcess box = start(data)) {
            term = awaitOffer(box).term;
        }
        if (term != 0) {
            earn(data, term, 0);
        }
        return term;
    }

    private void earn(Path data, long term, int grant) {
        long box = BoxInfo.read(data).id();
        long holder = 77;
        Mac mac = new Mac();
        mac.useMasterKey(cluster.dir().initialKeyring(), 0);
        long mint = mac.mintRun(box, term, grant, holder, Worth.of(RECEIPT_BYTES, 32), 1, false);
        int number = Run.number(grant, 0);
        mac.useHomeKey(cluster.dir().initialKeyring(), 0, holder);
        try (FileReceiptStore receipts = FileReceiptStore.open(data.resolve("receipts"))) {
            receipts.add(new Receipt(
                    box,
                    term,
                    number,
                    holder,
                    0,
                    RECEIPT_BYTES,
                    mint,
                    mac.proof(mint, number, RECEIPT_BYTES),
                    Receipt.OF_RUN));
        }
    }

    private void settle(Path data) throws Exception {
        try (BoxProcess box = start(data)) {
            assertThat(offersNothing(box)).isFalse();
            eventually("all are answered", () -> page(box, "/metrics").contains("hearthcast_box_receipts_held 0"));
        }
    }

    private Joining awaitOffer(BoxProcess box) throws Exception {
        int port = URI.create("udp://" + box.info().listen()).getPort();
        eventually("the box joins, or will not", () -> joinings.containsKey(port) || offersNothing(box));
        return joinings.getOrDefault(port, new Joining(0, 0));
    }

    private BoxProcess start(Path data) throws IOException {
        return BoxProcess.start(new BoxSettings(
                cluster.dir().joinFile(),
                data,
                null,
                Addresses.LOOPBACK,
                null,
                Addresses.toSocket(Addresses.LOOPBACK),
                new Household(SLOTS, 1_000_000, 0, Hours.ALWAYS, Household.UNLIMITED),
                token));
    }

    /** With every attribute that a program can keep. */
    private void copyFolder() throws IOException {
        try (Stream<Path> files = Files.walk(original)) {
            for (Path file : files.toList()) {
                Files.copy(file, copy.resolve(original.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }

    private static boolean offersNothing(BoxProcess box) throws IOException {
        return page(box, "/metrics").contains("hearthcast_box_slots 0");
    }

    private static String page(BoxProcess box, String path) throws IOException {
        var connection = (HttpURLConnection)
                URI.create(box.info().metrics()).resolve(path).toURL().openConnection();
        try (var body =
                connection.getResponseCode() == 200 ? connection.getInputStream() : connection.getErrorStream()) {
            return new String(body.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Takes each join itself, as a shard that knows of no other box would. */
    @Override
    public Node wire(Loop loop, Env real, Function<Env, ? extends Node> core) {
        Node shard = core.apply(real);
        return new Node() {
            @Override
            public void onDatagram(DirectBuffer datagram, int length, long from) {
                Inbound inbound = new Inbound();
                if (inbound.frame(datagram, length) && inbound.type() == JoinDecoder.TEMPLATE_ID) {
                    JoinDecoder join = inbound.read(new JoinDecoder());
                    if (join.term() < FIRST_BLIND_TERM) {
                        joinings.put(Address.port(from), new Joining(join.term(), join.slots()));
                    }
                } else {
                    shard.onDatagram(datagram, length, from);
                }
            }

            @Override
            public void onWake() {
                shard.onWake();
            }
        };
    }
}
