package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.title;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Courier;
import hearthcast.client.directory.ExcerptQuery;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Inquirer;
import hearthcast.client.directory.Inquirer.Call;
import hearthcast.client.directory.Played;
import hearthcast.client.directory.ReportCodec;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Word;
import hearthcast.client.viewing.Stint;
import hearthcast.client.viewing.ViewSample;
import hearthcast.client.viewing.ViewTally;
import hearthcast.core.catalog.Region;
import hearthcast.protocol.Address;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.TidingsDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.server.bootstrap.ClusterBuilder;
import hearthcast.server.control.TestCluster;
import hearthcast.server.control.TestCluster.Follower;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A real scheduler's directory, whose datagrams the test carries, and whose desk goes by the test's clock. */
@Execution(ExecutionMode.SAME_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class InquiryDeskTest {
    private static final int TITLES = 600;
    private static final long HERE = Address.of(0x0b000001, 4_000);
    private static final long ELSEWHERE = Address.of(0x0c000001, 4_000);
    private static final Call POLL = new Call(ExcerptReply.POLL + "?after=1&rotations=0", new byte[0]);

    private static TestCluster cluster;
    private static Follower scheduler;
    private static Iterator<Long> ids;

    private final Credentials me = scheduler.sync().get().credentials(ids.next());
    private final List<byte[]> answers = new ArrayList<>();
    private final AtomicInteger passedOn = new AtomicInteger();
    private final Node desk = scheduler.sync().deskBefore(new Shard(), new Host());
    private long nowUs;

    @TempDir
    Path temp;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(
                folder,
                new ClusterBuilder(ClusterBuilder.freePorts())
                        .region("north", 1, 1, Region.UNLIMITED)
                        .build());
        cluster.control().setCap(50_000_000);
        cluster.control()
                .load(IntStream.range(0, TITLES)
                        .mapToObj(id -> title(id, "title-" + id))
                        .toList());
        ids = cluster.control().reserveIds(Collections.nCopies(16, 0)).iterator();
        scheduler = cluster.follow(
                cluster.dir().spec().regions().getFirst().schedulers().getFirst());
        eventually("it has its share", () -> count("directory_cap_bytes_per_second") > 100_000);
        HomeDirectory.start(cluster.dir().join(), 0, folder.resolve("first")).close();
    }

    @AfterAll
    static void stop() {
        scheduler.close();
        cluster.close();
    }

    @Test
    void aHomeLooksUpTitlesAndLearnsOfItsOwnRevocationByDatagram() throws Exception {
        try (HomeDirectory home = home(_ -> false, _ -> false)) {
            AtomicInteger next = new AtomicInteger();
            // It may also be polling by HTTP just then.
            eventually("a title comes by datagram", () -> {
                double before = count("directory_replies", "http");
                assertThat(home.lookUpTitle("title-" + next.getAndAdd(7))).isNotNull();
                return count("directory_replies", "http") == before;
            });

            cluster.control().revoke(me.id());
            eventually("it knows", () -> home.isLatelyRevoked(me.id()));
        }
        eventually("it is answered", () -> isAnswered(POLL, 0, HERE));
    }

    @Test
    void whatIsPlayedCountsOnceWhicheverDatagramsAreLost() throws Exception {
        // The first try, the first answer, and then both answers, so that the same report goes by HTTP too.
        double before = count(Played.BYTES, "peer");
        double doubted = count(Played.BYTES + Played.UNCONFIRMED);
        AtomicInteger reports = new AtomicInteger();
        AtomicInteger taken = new AtomicInteger();
        IntPredicate isReport = bytes -> bytes < Outbound.MAX_BYTES;
        try (HomeDirectory home = home(
                bytes -> isReport.test(bytes) && reports.incrementAndGet() == 1,
                bytes -> isReport.test(bytes) && List.of(2, 4, 5).contains(taken.incrementAndGet()))) {
            for (int played = 1; taken.get() < 5; played++) {
                assertThat(played).isLessThan(100);
                home.played().add(Played.Count.PEER, 1_000);
                home.refreshSoon();
                double all = before + 1_000 * played;
                eventually("it is counted", () -> count(Played.BYTES, "peer") >= all);
            }
            home.played().add(Played.Count.PEER, 1);
            eventually("the last is counted", () -> count(Played.BYTES, "peer") % 1_000 != before % 1_000);

            assertThat(count(Played.BYTES, "peer") - before)
                    .isEqualTo((double) home.played().counts().get(Played.Count.PEER));
            assertThat(count(Played.BYTES + Played.UNCONFIRMED)).isEqualTo(doubted);
        }
    }

    @Test
    void aReportIsTakenOnlyFromANetworkWhereItsHomeHasLatelyHadAnAnswer() throws Exception {
        eventually("a poll is answered", () -> isAnswered(POLL, 0, HERE));
        long cookie = last().cookie();
        Call report = report(Map.of(Played.Count.CACHE, 7L));
        double before = count(Played.BYTES, "cache");

        assertDeclined(report, cookie, ELSEWHERE);
        assertDeclined(report, cookie + 1, HERE);
        assertThat(count(Played.BYTES, "cache")).isEqualTo(before);
        for (int repeat = 0; repeat < 2; repeat++) {
            eventually("it is taken", () -> isAnswered(report, cookie, HERE + 1));
        }
        assertThat(count(Played.BYTES, "cache")).isEqualTo(before + 7);
        nowUs += 2 * InquiryDesk.COOKIE_PERIOD_US;
        assertDeclined(report, cookie, HERE);
    }

    @Test
    void homesAreSentToTheTcpPortWhileNobodyComesThroughIt() throws Exception {
        eventually("a poll is answered", () -> isAnswered(POLL, 0, HERE));
        eventually("one is declined", () -> {
            nowUs += InquiryDesk.HTTP_TRIED_EVERY_US + 1;
            return deliver(POLL.sealed(me, 1, 0, false), HERE) && last().isDeclined() == 1;
        });

        HomeDirectory.start(cluster.dir().join(), 0, temp).close();
        eventually("polls are answered again", () -> isAnswered(POLL, 0, HERE));
    }

    /** With no box to beat, nothing else could carry that word. */
    @Test
    void aHomeSaysByDatagramThatTheTcpPortFailsIt() throws Exception {
        Courier courier = new Courier(() -> 0);
        Inquirer[] inquirer = new Inquirer[1];
        inquirer[0] = new Inquirer((_, datagram) -> {
            if (deliver(datagram, ELSEWHERE)) {
                inquirer[0].onDatagram(new UnsafeBuffer(answers.getLast()), answers.getLast().length);
            }
        });
        URI source = URI.create("http://scheduler:7300");
        courier.sendThrough(inquirer[0]);
        courier.sealAs(me);
        courier.locate(source, 7L);
        List<Long> words = List.of(new Word(new Subject(Subject.Service.DIRECTORY, 7), Word.Outcome.FAILED, 1).pack());
        assertDeclined(new Call(Courier.WORDS, new byte[Long.BYTES]), 0, HERE);
        assertThat(scheduler.sync().voices().recent()).noneMatch(voice -> voice.home() == me.id());

        eventually("it is heard", () -> {
            courier.say(source, words);
            return scheduler.sync().voices().recent().stream()
                    .anyMatch(voice -> voice.home() == me.id() && voice.words().equals(words));
        });
    }

    /** First, since other tests use the scheduler's share up. */
    @Test
    @Order(1)
    void whatIsTooLongIsDeclinedAndATrialIsAnsweredAtFullSize() throws Exception {
        String all = new ExcerptQuery(List.of(), List.of(), List.of(1), List.of(), 0).inQuery();
        assertDeclined(new Call(POLL.target() + all, new byte[0]), 0, HERE);

        Call quiet = new Call(ExcerptReply.POLL + "?after=" + Long.MAX_VALUE, new byte[0]);
        eventually("a trial is answered", () -> passes(quiet.sealed(me, 1, 0, true)));
        assertThat(answers.getLast()).hasSize(Outbound.MAX_BYTES);
    }

    @Test
    void whileTheShareIsShortATrialPassesOnAPlainAnswer() throws Exception {
        byte[] trial = new Call(ExcerptReply.POLL + "?after=" + Long.MAX_VALUE, new byte[0]).sealed(me, 1, 0, true);
        eventually(
                "trials use the share up",
                () -> IntStream.range(0, 2_000)
                        .anyMatch(_ -> passes(trial) && answers.getLast().length < Outbound.MAX_BYTES));
        eventually("there is room again", () -> passes(trial) && answers.getLast().length == Outbound.MAX_BYTES);
    }

    private boolean passes(byte[] trial) {
        return deliver(trial, HERE) && last().isDeclined() == 0;
    }

    @Test
    void anInquiryUnderAnotherKeyGetsNoAnswer() {
        assertThat(deliver(POLL.sealed(new Credentials(me.id(), 0, new Key(1, 2)), 1, 0, false), HERE))
                .isFalse();
        assertThat(passedOn).hasValue(1);
    }

    @Test
    void sealedNonsenseStopsNothingAndAllAnswersCountUnderTheCap() throws Exception {
        Random random = new Random(1);
        eventually("a poll is answered", () -> isAnswered(POLL, 0, HERE));
        long cookie = last().cookie();
        answers.clear();
        double before = count("directory_egress_bytes");
        long beganNs = System.nanoTime();
        for (int round = 0; round < 5_000; round++) {
            Call call = round % 2 == 0 ? POLL : report(Map.of());
            UnsafeBuffer datagram = new UnsafeBuffer(call.sealed(me, round, cookie, round % 8 == 0));
            int sealed = datagram.getShort(Long.BYTES + 1);
            datagram.putByte(random.nextInt(Long.BYTES + 3, sealed), (byte) random.nextInt());
            datagram.putLong(sealed, new Mac().use(me.key()).of(datagram, sealed));
            deliver(
                    Arrays.copyOf(datagram.byteArray(), random.nextInt(sealed + Long.BYTES, datagram.capacity() + 1)),
                    HERE);
        }

        int sent = answers.stream()
                .mapToInt(answer -> ServerLink.HEADER_BYTES + answer.length)
                .sum();
        assertThat((double) sent)
                .isLessThanOrEqualTo(count("directory_egress_bytes") - before)
                .isLessThan(
                        count("directory_cap_bytes_per_second") * (1 + (double) (System.nanoTime() - beganNs) / 1e9));
        eventually("a poll is answered", () -> isAnswered(POLL, 0, HERE));
    }

    /** Both tests are of an inquiry's length. */
    private HomeDirectory home(IntPredicate isLost, IntPredicate losesAnswer) throws IOException {
        HomeDirectory home = HomeDirectory.start(cluster.dir().join(), 0, temp);
        Inquirer[] inquirer = new Inquirer[1];
        inquirer[0] = new Inquirer((_, datagram) -> {
            synchronized (this) {
                if (!isLost.test(datagram.length) && deliver(datagram, HERE) && !losesAnswer.test(datagram.length)) {
                    inquirer[0].onDatagram(new UnsafeBuffer(answers.getLast()), answers.getLast().length);
                }
            }
        });
        home.inquireThrough(inquirer[0]);
        home.reportAs(me);
        return home;
    }

    private Call report(Map<Played.Count, Long> counts) {
        List<Stint> stints = List.of(Stint.ofTitle(1).plus(1, ViewTally.WATCHED_MS, 4_000));
        List<ViewSample> viewing = List.of(new ViewSample("0.7.0", 4_000, stints, stints));
        return new Call(
                Played.ROUTE,
                ReportCodec.pack(new Played.Report(
                        me.id(), 0, 1L, 0L, counts, List.of(1), List.of(), Map.of(), false, List.of(1L), viewing)));
    }

    private void assertDeclined(Call call, long cookie, long from) throws Exception {
        eventually("there is room for an answer", () -> deliver(call.sealed(me, 1, cookie, false), from));
        assertThat(last().isDeclined()).isOne();
    }

    private boolean isAnswered(Call call, long cookie, long from) {
        return deliver(call.sealed(me, 1, cookie, false), from) && last().isDeclined() == 0;
    }

    /** Returns whether there was an answer, which is never longer. */
    private synchronized boolean deliver(byte[] datagram, long from) {
        int before = answers.size();
        desk.onDatagram(new UnsafeBuffer(datagram), datagram.length, from);
        answers.subList(before, answers.size())
                .forEach(answer -> assertThat(answer.length).isLessThanOrEqualTo(datagram.length));
        return answers.size() > before;
    }

    private synchronized TidingsDecoder last() {
        Inbound inbound = new Inbound();
        assertThat(inbound.open(new UnsafeBuffer(answers.getLast()), answers.getLast().length, me, new Mac()))
                .isTrue();
        return inbound.read(new TidingsDecoder());
    }

    private static double count(String metric, String... labels) {
        return new ServerStatus(List.of(), scheduler.admin().metrics().samples()).sum(metric, labels);
    }

    private final class Shard implements Node {
        @Override
        public void onDatagram(DirectBuffer datagram, int length, long from) {
            passedOn.incrementAndGet();
        }

        @Override
        public void onWake() {}
    }

    private final class Host implements Env {
        @Override
        public long nowUs() {
            return nowUs;
        }

        @Override
        public long wallMs() {
            return 0;
        }

        @Override
        public void send(long address, DirectBuffer datagram, int length) {
            answers.add(new byte[length]);
            datagram.getBytes(0, answers.getLast());
        }

        @Override
        public void wakeAt(long atUs) {}

        @Override
        public RandomGenerator random() {
            return new Random(0);
        }
    }
}
