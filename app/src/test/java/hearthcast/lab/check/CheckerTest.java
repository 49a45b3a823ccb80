package hearthcast.lab.check;

import static hearthcast.lab.report.Promise.CAP;
import static hearthcast.lab.report.Promise.CREDIT;
import static hearthcast.lab.report.Promise.DEADLINE;
import static hearthcast.lab.report.Promise.SLOTS;
import static hearthcast.lab.report.Promise.VERIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import hearthcast.BadInput;
import hearthcast.app.cli.Main;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Report;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class CheckerTest {
    private static final String SPENT = "lease,at_us";

    @TempDir
    Path dir;

    static Stream<Arguments> brokenRecords() {
        return Stream.of(
                broken(
                        "wrong bytes played",
                        sound().replace("ends", "r1", "r1,3000000,played,4000,ab,"),
                        "request r1 played bytes",
                        VERIFIED),
                broken(
                        "another rung's bytes",
                        sound().replace("ends", "r1", "r1,3000000,played,4000,bb,"),
                        "request r1",
                        VERIFIED),
                broken(
                        "another segment's bytes",
                        sound().replace("ends", "r1", "r1,3000000,played,4000,cc,"),
                        "request r1",
                        VERIFIED),
                broken(
                        "no hash taken",
                        sound().replace("ends", "r1", "r1,3000000,played,4000,,"),
                        "request r1",
                        VERIFIED),
                broken(
                        "never published",
                        sound().replace("manifest", "film,1"),
                        "request r3 played a segment that the manifest lacks",
                        VERIFIED),
                broken("published twice", sound().add("manifest", "film,0,4000,dd"), "two hashes", VERIFIED),
                broken("no manifest", sound().without("manifest"), "no manifest-*.csv", VERIFIED),
                broken(
                        "a microsecond late",
                        sound().replace("ends", "r1", "r1,5000001,played,4000,aa,"),
                        "r1 ended 0.000001 s after",
                        DEADLINE),
                broken(
                        "late within another host's clock error",
                        sound().add("clocks", "b,9").replace("ends", "r4", "r4,10000001,refused,,,x"),
                        "r4 ended",
                        DEADLINE),
                broken("silently dropped", sound().replace("ends", "r4"), "r4 never ended", DEADLINE),
                broken(
                        "dropped while a box of the viewer's name was down",
                        sound().replace("ends", "r4")
                                .add("boxes", "bob,east,dsl")
                                .add("faults", "0,bob,0,20000000"),
                        "r4 never ended",
                        DEADLINE),
                broken(
                        "dropped after the viewer's pause",
                        sound().replace("ends", "r4").add("faults", "0,bob,0,5999999"),
                        "r4 never ended",
                        DEADLINE),
                broken(
                        "dropped though the viewer ran again",
                        withFaults("0,bob,7000000,7001000,frozen").replace("ends", "r4"),
                        "r4 never ended",
                        DEADLINE),
                broken(
                        "late long after the viewer ran again",
                        withFaults("0,bob,9000000,12000000,frozen").replace("ends", "r4", "r4,12100001,refused,,,x"),
                        "r4 ended",
                        DEADLINE),
                broken("ended twice", sound().add("ends", "r4,9500000,refused,,,again"), "r4 ended twice", DEADLINE),
                broken(
                        "refused without a reason",
                        sound().replace("ends", "r4", "r4,9000000,refused,,,"),
                        "without a reason",
                        DEADLINE),
                broken(
                        "ended before it began",
                        sound().replace("ends", "r4", "r4,1,refused,,,x"),
                        "before it was asked",
                        DEADLINE),
                broken(
                        "an ask is missing",
                        sound().replace("asks", "r1"),
                        "r1 played a segment that no open ask",
                        VERIFIED,
                        DEADLINE),
                broken(
                        "no requests at all",
                        sound().replace("asks", "r1")
                                .replace("asks", "r2")
                                .replace("asks", "r3")
                                .replace("asks", "r4")
                                .without("ends"),
                        "no request",
                        VERIFIED,
                        DEADLINE),
                broken(
                        "overbooked for a microsecond",
                        sound().add("leases", "L4,one,2999999,4000000"),
                        "box one had 2 leases on 1 slots: L1, L4",
                        SLOTS),
                broken(
                        "three on two slots",
                        sound().add("leases", "L4,two,0,9000000", "L5,two,3000000,3000001"),
                        "box two had 3 leases",
                        SLOTS),
                broken(
                        "slots lowered under a lease",
                        sound().add("slots", "one,2000000,0"),
                        "at 2.000000 s, box one",
                        SLOTS),
                broken(
                        "leased before it advertised",
                        sound().replace("slots", "two", "two,2000001,2"),
                        "1 leases on 0 slots",
                        SLOTS),
                broken(
                        "spent too late",
                        sound().add("leases", "L4,one,2000000,4000000").add("spent", SPENT, "L1,2000001"),
                        "L1, L4",
                        SLOTS),
                broken(
                        "overlap beyond the clock error",
                        sound().add("clocks", "b,50").add("leases", "L4,one,2999899,4000000"),
                        "L1, L4",
                        SLOTS),
                broken(
                        "a credited lease is missing",
                        sound().replace("leases", "L3"),
                        "lease L3 was credited, but no holder",
                        SLOTS),
                broken(
                        "a credited lease passes for a bid",
                        sound().replace("leases", "L3", "L3,one,5000000,5000000"),
                        "only a bid, or nothing, for 1 credited",
                        SLOTS),
                broken("a spent lease is missing", sound().add("spent", SPENT, "L9,1"), "lease L9 was spent", SLOTS),
                broken("no clocks", sound().without("clocks"), "clock error", SLOTS),
                broken(
                        "credit lost",
                        sound().replace("ledger", "one", "one,1,2000"),
                        "box one is credited with 1 receipts",
                        CREDIT),
                broken("credited twice", sound().replace("ledger", "two", "two,2,2000"), "box two", CREDIT),
                broken(
                        "two totals overlap",
                        proved("L1,one,5,0,total_acked,2000,4000000", "L3,one,5,1,total_acked,500,8000000"),
                        "acknowledged twice",
                        CREDIT),
                broken(
                        "a total covers a lease that was paid alone",
                        proved("L1,one,5,0,acked,2000,4000000", "L3,one,5,1,total_acked,500,8000000"),
                        "acknowledged twice",
                        CREDIT),
                broken(
                        "a total is for more than was proved",
                        proved("L3,one,5,1,total_acked,2501,8000000"),
                        "proved 2500",
                        CREDIT),
                broken(
                        "a box dropped a total",
                        proved("L3,one,5,1,total_held,2500,7000000", "L1,one,5,0,total_kept,2000,8000000"),
                        "lease L3 was dropped",
                        CREDIT),
                broken(
                        "a proved lease was never held",
                        proved("L4,one,5,2,proved,1,8000000"),
                        "only a bid, or nothing",
                        SLOTS),
                broken("a byte short", sound().replace("ledger", "two", "two,1,999"), "999 bytes", CREDIT),
                broken("a box is left out", sound().replace("ledger", "two"), "box two is credited with 0", CREDIT),
                broken("a box is listed twice", sound().add("ledger", "two,1,1000"), "twice", CREDIT),
                broken("credit from nowhere", sound().add("ledger", "three,1,5"), "box three", CREDIT),
                broken(
                        "rejected but credited",
                        sound().replace("receipts", "L2,two,1000,acked", "L2,two,1000,rejected,6000000"),
                        "box two",
                        CREDIT),
                broken(
                        "acknowledged and rejected",
                        sound().add("receipts", "L2,two,1000,rejected,7000000"),
                        "both acknowledged and rejected",
                        CREDIT),
                broken(
                        "a receipt changed size",
                        sound().add("receipts", "L2,two,1001,sent,7000000"),
                        "disagree",
                        CREDIT),
                broken(
                        "credit for another box's lease",
                        sound().replace("leases", "L3", "L3,two,5000000,7000000"),
                        "which was on box two",
                        CREDIT),
                broken(
                        "doubtful receipts cannot make the sum",
                        unanswered().replace("ledger", "one", "one,1,1000"),
                        "2 more are in doubt",
                        CREDIT),
                broken("no ledger", sound().without("ledger"), "no ledger-*.csv", CREDIT),
                broken("a byte over the cap", sound().add("egress", "1500000,400001"), "1000001 bytes", CAP),
                broken(
                        "over the cap across two whole seconds",
                        sound().add("egress", "7999999,600000", "8000001,600000"),
                        "up to 8.000001 s",
                        CAP),
                broken("over the cap by a microsecond", sound().add("egress", "3499999,600000"), "1200000 bytes", CAP),
                broken("over the cap before the start", sound().add("egress", "-5,1000001"), "1000001 bytes", CAP),
                broken("no egress", sound().without("egress"), "no egress-*.csv", CAP),
                broken(
                        "egress cut short",
                        sound().add("measures", "measure,region,second,amount", "played_central_bytes,east,1,1200001"),
                        "which recorded 1200000",
                        CAP),
                broken(
                        "a writer died",
                        sound().add("writers", "writer,state", "fleet3,opened"),
                        "writer fleet3",
                        Promise.values()));
    }

    static Stream<Arguments> soundRecords() {
        return Stream.of(
                argumentSet("as it is", sound()),
                argumentSet("hashes in capitals", sound().replace("ends", "r1", "r1,3000000,played,4000,AA,")),
                argumentSet("ended on the deadline", sound().replace("ends", "r1", "r1,5000000,played,4000,aa,")),
                argumentSet(
                        "the viewer was frozen", sound().replace("ends", "r4").add("faults", "0,bob,9000000,")),
                argumentSet(
                        "the viewer never ran again",
                        withFaults("0,bob,9000000,,frozen").replace("ends", "r4")),
                argumentSet(
                        "the viewer died while frozen",
                        withFaults("0,bob,9000000,12000000,frozen", "1,bob,11000000,11000001,other")
                                .replace("ends", "r4")),
                argumentSet(
                        "ended as the second of two pauses did",
                        withFaults("1,bob,12000000,15000000,frozen", "0,bob,9000000,12000000,frozen")
                                .replace("ends", "r4", "r4,15100000,refused,,,x")),
                argumentSet("leases back to back", sound().add("leases", "L4,one,3000000,5000000")),
                argumentSet(
                        "spent in time",
                        sound().add("leases", "L4,one,2000000,4000000").add("spent", SPENT, "L1,2000000")),
                argumentSet(
                        "overlap within the clock error",
                        sound().add("clocks", "b,50").add("leases", "L4,one,2999900,4000000")),
                argumentSet(
                        "slots raised in time",
                        sound().add("slots", "one,2000000,2").add("leases", "L4,one,2000000,4000000")),
                argumentSet(
                        "a replay credited once",
                        sound().add("receipts", "L2,two,1000,sent,8000000", "L2,two,1000,acked,9000000")),
                argumentSet(
                        "a total sent twice, and followed by a single lease",
                        proved(
                                "L1,one,5,0,total_held,2000,3000000",
                                "L1,one,5,0,total_kept,2000,3000000",
                                "L1,one,5,0,total_acked,2000,4000000",
                                "L1,one,5,0,total_acked,2000,5000000",
                                "L3,one,5,1,acked,500,8000000")),
                argumentSet("a replay that expired", sound().add("receipts", "L2,two,1000,expired,9000000")),
                argumentSet(
                        "a forgery that was rejected", sound().add("receipts", "X,two,7,sent,1", "X,two,7,rejected,2")),
                argumentSet("unanswered and credited", unanswered()),
                argumentSet("unanswered and partly credited", unanswered().replace("ledger", "one", "one,1,500")),
                argumentSet("unanswered and not credited", unanswered().replace("ledger", "one")),
                argumentSet("exactly the cap", sound().add("egress", "1500000,400000")));
    }

    @ParameterizedTest
    @MethodSource
    void brokenRecords(HandRecord record, String named, Set<Promise> broken) {
        record.writeTo(dir);
        Report report = check(dir);
        assertThat(Arrays.stream(Promise.values()).filter(promise -> !report.kept(promise)))
                .containsExactlyInAnyOrderElementsOf(broken);
        assertThat(report.summary()).contains(named);
    }

    @ParameterizedTest
    @MethodSource
    void soundRecords(HandRecord record) {
        record.writeTo(dir);
        assertThat(check(dir).violations()).isEmpty();
    }

    @Test
    void hostsMergeToTheSameReport() {
        Path[] hosts = {dir.resolve("a"), dir.resolve("b"), dir.resolve("c")};
        sound().add("leases", "L4,one,2999999,4000000").writeTo(hosts);
        sound().add("leases", "L4,one,2999999,4000000").writeTo(dir);
        JsonNode merged = check(hosts[0], hosts[1], hosts[2], hosts[0]).json();
        assertThat(merged).isEqualTo(check(dir).json());
        assertThat(merged.at("/promises/slots").asBoolean()).isFalse();
        assertThat(check(hosts[0], hosts[1]).summary()).contains("the manifest lacks");
    }

    @Test
    void scoresFromTheWarmUpOnAndLeavesUnknownFiguresNull() {
        sound().writeTo(dir);
        JsonNode json = Checker.check(List.of(dir), run -> run.with(HandRecord.CAP_MBPS, 2_000_000))
                .json();
        assertThat(json.path("requests").asInt()).isEqualTo(3);
        assertThat(json.path("refused_per_100k").asDouble()).isEqualTo(33_333.33);
        assertThat(json.path("downgraded_per_100k").asDouble()).isEqualTo(33_333.33);
        assertThat(json.path("mean_kbps").asDouble()).isEqualTo(2_000);
        assertThat(json.path("central_peak_over_cap").asDouble()).isEqualTo(0.6);
        assertThat(json.at("/receipt_ack_s/p99").asDouble()).isBetween(2.0, 2.002);
        assertThat(json.path("central_share").isNull()).isTrue();
    }

    @Test
    void aRowCutShortIsBadInput() {
        sound().add("ends", "r5,90").writeTo(dir);
        assertThatThrownBy(() -> check(dir))
                .isInstanceOf(BadInput.class)
                .hasMessageEndingWith("ends-0.csv line 2: 2 fields where the header has 6");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\0\0\0\0", "at_us,by", "at_us,bytes\n5,1\n70", "at_us,bytes\n5,1\n70,1\0\0\0"})
    void aFileThatAPowerCutShortenedLeavesOnlyItsPromiseUnproven(String left) throws IOException {
        sound().writeTo(dir);
        Files.writeString(dir.resolve("record/egress-lost.csv"), left);

        Report report = check(dir);

        assertThat(report.violations()).containsExactly("cap: evidence is missing: egress-lost.csv is cut short");
        assertThat(report.json().at("/checked/files_cut_short/0").asString()).isEqualTo("egress-lost.csv");
    }

    @Test
    void aLastLineWithoutItsEndIsACutOnlyInHearthcastsOwnRecord() throws IOException {
        sound().writeTo(dir);
        Files.writeString(dir.resolve("record/egress-lost.csv"), "at_us,bytes\n5,1\n70,1");
        assertThat(check(dir).violations()).isEmpty();

        claimAsOwn();

        assertThat(check(dir).violations()).containsExactly("cap: evidence is missing: egress-lost.csv is cut short");
    }

    @ParameterizedTest
    @CsvSource({"expired, 1 receipts and 1000 bytes are owed", "rejected, 'was earned, but rejected'"})
    void aLedgerThatTurnsAnHonestReceiptDownBreaksCredit(String verdict, String named) throws IOException {
        sound().replace("receipts", "L2,two,1000,acked", "L2,two,1000," + verdict + ",6000000")
                .replace("ledger", "two")
                .writeTo(dir);
        assertThat(check(dir).violations())
                .as("another program's boxes may lie")
                .isEmpty();

        claimAsOwn();

        assertThat(check(dir).violations()).singleElement().asString().contains("credit: ", named);
    }

    @Test
    void anHonestReceiptMayExpireOnceItHasBeenCredited() throws IOException {
        sound().replace("receipts", "L2,two,1000,acked", "L2,two,1000,expired,6000000")
                .writeTo(dir);
        claimAsOwn();

        assertThat(check(dir).violations()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3000000, true", "4000001, false"})
    void aReceiptThatTheBoxsOwnDiskLostMayExpireUnpaid(long copiedUs, boolean kept) throws IOException {
        withFaults("-1,two," + copiedUs + ",5000000,old_disk")
                .replace("receipts", "L2,two,1000,acked", "L2,two,1000,expired,6000000")
                .replace("ledger", "two")
                .writeTo(dir);
        claimAsOwn();

        assertThat(check(dir).kept(CREDIT)).isEqualTo(kept);
    }

    /** The lease that earned nothing keeps the totals level. */
    @ParameterizedTest
    @CsvSource({
        "'0,cy,5100000,9900000,frozen', true",
        "'0,cy,5100000,9900000,other', false",
        "'0,cy,1000000,4000000,frozen', false",
        "'0,cy,9900000,15000000,frozen', false",
        "'0,di,5100000,9900000,frozen', false"
    })
    void aCreditedLeaseMayPassForABidOnlyIfItsHolderFrozeMeanwhile(String fault, boolean kept) {
        withFaults(fault)
                .without("leases")
                .add(
                        "leases",
                        "lease,box,holder,from_us,until_us",
                        "L1,one,ann,1000000,3000000",
                        "L2,two,bob,2000000,4000000",
                        "L3,one,cy,5000000,5000000",
                        "L4,two,bob,6000000,9000000")
                .writeTo(dir);

        assertThat(check(dir).kept(SLOTS)).isEqualTo(kept);
    }

    @Test
    void anEarlierReleasesRecordCanBeReplaced() throws IOException {
        Path faults = Files.createDirectory(dir.resolve("record")).resolve("faults-sim-0.csv");
        Files.writeString(faults, "event,node,from_us,until_us\n0,7,1,2\n");
        Files.writeString(dir.resolve("record/run-sim-0.json"), "{\"version\":1,\"run\":{\"mode\":\"sim\"}}");

        CsvRecorder.clear(dir);

        assertThat(faults).doesNotExist();
    }

    @Test
    void twoRunsOfOneScenarioAndSeedAreRefusedAndTheirReportsLeftAlone() throws IOException {
        String first = dir.resolve("first").toString();
        String second = dir.resolve("second").toString();
        assertThat(command("sim", "scenarios/drill/two-crashes.toml", "--out", first))
                .isZero();
        assertThat(command("sim", "scenarios/drill/two-crashes.toml", "--out", second))
                .isZero();
        String report = Files.readString(Path.of(first, "report.json"));

        assertThat(command("check", first, second)).isEqualTo(2);
        assertThat(Path.of(first, "report.json")).hasContent(report);
        assertThat(command("check", first)).isZero();
    }

    @Test
    void aSchedulersHostThatLostPowerCostsNoPromise() throws IOException {
        sound().writeTo(dir);
        Files.writeString(dir.resolve("record/run-host3.json"), "");
        Files.writeString(dir.resolve("record/run-host4.json"), "{\"version\":1,\"run\":{\"mo");
        Files.writeString(dir.resolve("record/faults-host3.csv"), "");
        Files.writeString(dir.resolve("record/measures-host3.csv"), "measure,region,second,amount\nscheduler_da");

        assertThat(check(dir).violations()).isEmpty();

        Files.writeString(dir.resolve("record/requests-checked.json"), "");
        assertThat(check(dir).kept(Promise.DEADLINE)).isFalse();
    }

    @Test
    void oneHoldersRowsForALeaseAreOneSpanAndAnotherHoldersAreNot() throws IOException {
        sound().writeTo(dir);
        Path more = dir.resolve("record/leases-more.csv");
        String rows = "lease,box,holder,from_us,until_us\nL9,one,ann,20000000,22000000\n";
        Files.writeString(more, rows + "L9,one,ann,21000000,23000000\n");
        assertThat(check(dir).violations()).isEmpty();

        Files.writeString(more, rows + "L9,one,bob,21000000,23000000\n");
        assertThat(check(dir).kept(Promise.SLOTS)).isFalse();

        Files.writeString(more, rows + "L9,one,ann,24000000,25000000\nL8,one,bob,22500000,23000000\n");
        assertThat(check(dir).kept(Promise.SLOTS)).isFalse();
    }

    @Test
    void aRequestPlayedAtTheLowerRungThatItAskedForIsDowngraded() {
        sound().replace("asks", "r2", "r2,bob,east,film,0,2000,2000000,6000000").writeTo(dir);

        assertThat(check(dir).score().downgraded(0, 100)).isEqualTo(1);
    }

    @Test
    void theCommandNeedsTheCapOnceAndExitsByTheVerdict() throws IOException {
        assertThat(command("check", dir.toString())).isEqualTo(2);
        sound().writeTo(dir);
        assertThat(command("check", dir.toString())).isEqualTo(1);
        assertThat(Files.readString(dir.resolve("report.json"))).contains("give --cap-mbps");
        assertThat(command("check", dir.toString(), "--cap-mbps", "8")).isZero();
        assertThat(command("check", dir.toString())).isZero();
        assertThat(command("check", dir.toString(), "--cap-mbps", "4")).isEqualTo(1);
    }

    @Test
    void namesFromTheRecordStayText() throws IOException {
        sound().replace("asks", "r4", "r4,bob,=<script>{{plots}}$1,film,1,4000,6000000,10000000")
                .add("ends", "<img>,1,refused,,,x")
                .writeTo(dir);
        check(dir).writeTo(dir);
        assertThat(Files.readString(dir.resolve("report.html")))
                .contains("=&lt;script&gt;{{plots}}$1", "request &lt;img&gt;")
                .doesNotContain("<script", "<img", "NaN", "http");
        assertThat(Files.readString(dir.resolve("series.csv"))).contains("'=<script>");
    }

    /** As release 0.3.0 described a run, without an id. */
    private void claimAsOwn() throws IOException {
        Files.writeString(dir.resolve("record/run-0.json"), """
                {"version": 1, "run": {"mode": "drill", "policy": "hearthcast", "scenario": "test", "seed": 1, "shrink": 1,
                 "capMbps": 8, "warmupUs": 0, "durationUs": 10000000, "regions": ["east"], "leased": true, "sampleOneIn": 1,
                 "topKbps": 4000}}
                """);
    }

    private static int command(String... words) {
        PrintWriter ignored = new PrintWriter(new StringWriter());
        return Main.commandLine().setOut(ignored).setErr(ignored).execute(words);
    }

    private static Report check(Path... dirs) {
        return Checker.check(List.of(dirs), run -> run.with(HandRecord.CAP_MBPS, 0));
    }

    private static HandRecord sound() {
        return new HandRecord();
    }

    private static HandRecord withFaults(String... faults) {
        return sound().without("faults")
                .add("faults", "event,node,from_us,until_us,effect")
                .add("faults", faults);
    }

    /** L1 and L3 are the first leases of one grant. */
    private static HandRecord proved(String... steps) {
        return sound().add(
                        "proofs",
                        "lease,box,term,number,step,bytes,at_us",
                        "L1,one,5,0,proved,2000,3000000",
                        "L3,one,5,1,proved,500,7000000")
                .add("proofs", steps);
    }

    private static HandRecord unanswered() {
        return sound().replace("receipts", "L1,one,2000,acked").replace("receipts", "L3,one,500,acked");
    }

    private static Arguments broken(String name, HandRecord record, String named, Promise... broken) {
        return argumentSet(name, record, named, Set.of(broken));
    }
}
