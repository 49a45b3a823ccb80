package hearthcast.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerStatus.Sample;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.index.Tab;
import hearthcast.core.catalog.Region;
import hearthcast.daemon.admin.Listener;
import hearthcast.server.bootstrap.ClusterBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the page shows, at a phone's width, for each state of a cluster. Each test changes a healthy evening. */
class DashboardPageTest {
    private static final URI HOME = URI.create("http://127.0.0.1:1/");

    @TempDir
    static Path scratch;

    static Tab tab;

    /** Of each process. A key may have any number of {@code :label=value}. */
    private final Map<String, Double> rates = new HashMap<>(Map.of(
            "scheduler_asks_first", 50.0,
            "scheduler_played_bytes:source=peer", 4e6,
            "home_downgraded", 0.0,
            "gateway_steered_down", 0.0,
            "origin_egress_bytes", 250_000.0,
            "viewer_requests", 2.0,
            "viewer_bytes:source=peer", 9e5,
            "viewer_bytes:source=central", 1e5,
            "viewer_refusals:reason=no_capacity", 0.0));

    private final Map<String, Double> levels = new HashMap<>(Map.of(
            "scheduler_boxes", 20.0,
            "cap_bytes_per_second", 1e6,
            "origin_cap_bytes_per_second", 1e6,
            "ledger_lag_seconds", 0.0,
            "viewer_decision_seconds:percentile=p99", 0.005));

    /** The levels that are different in the last round. */
    private final Map<String, Double> changes = new HashMap<>();

    private boolean homeDies;
    private final Set<String> dead = new HashSet<>();
    private final ClusterBuilder cluster =
            new ClusterBuilder(ClusterBuilder.portsFrom(9_000)).region("north", 2, 1, Region.UNLIMITED);

    @BeforeAll
    static void start() throws Exception {
        tab = new Tab(scratch);
        tab.open("about:blank");
        tab.setWidth(390);
    }

    @AfterAll
    static void stop() {
        tab.close();
    }

    @Test
    void aHealthyEvening() throws Exception {
        show();

        assertThat(header()).isEqualTo("good: Viewers are being served, from peers");
        assertThat(tiles()).containsExactly("90%", "0", "25%", "100", "5 ms", "0 ms");
        assertThat(toned("#savings .value")).containsExactly("24 MB", "–", "–", "0.75 MB");
        assertThat(supply()).isEqualTo("good: enough");
        assertThat(tab.text("#alarms")).isEmpty();
    }

    @Test
    void anIdleCluster() throws Exception {
        goQuiet();
        show();

        assertThat(header()).isEqualTo("Nobody is asking for video");
        assertThat(tiles()).containsExactly("–", "–", "0%", "0", "–", "0 ms");
    }

    @Test
    void bothSchedulersDead() throws Exception {
        goQuiet();
        dead.addAll(List.of("scheduler-north-0", "scheduler-north-1"));
        show();

        assertThat(header()).isEqualTo("bad: Viewers in north cannot start: no scheduler answers (and 1 more)");
        assertThat(tiles()).containsExactly("–", "–", "0%", "–", "–", "0 ms");
        assertThat(tab.text("#alarms")).isEqualTo("2 of 9 servers need attention");
    }

    @Test
    void oneLedgerReplicaDead() throws Exception {
        dead.add("ledger-2");
        show();

        assertThat(header()).isEqualTo("warn: Viewers are being served, from peers. 1 of 9 servers needs attention");
        assertThat(tiles()).endsWith("0 ms");
    }

    @Test
    void twoLedgerReplicasDeadAndTheThirdStillThinksItLeads() throws Exception {
        dead.addAll(List.of("ledger-1", "ledger-2"));
        show();

        assertThat(header()).startsWith("bad").contains("The ledger has stopped");
        assertThat(tiles()).endsWith("bad: Stopped");
        assertThat(tab.text("#alarms")).isEqualTo("2 of 9 servers need attention");
    }

    @Test
    void someRequestsRefused() throws Exception {
        rates.put("viewer_refusals:reason=no_capacity", 0.5);
        show();

        assertThat(header())
                .isEqualTo(
                        "bad: 25% of sampled requests are refused: boxes cannot send it, and central's cap is 8 Mbps");
        assertThat(tiles()).contains("bad: 25,000");
    }

    @Test
    void aCapThatHasBeenRaisedIsNotBlamedForTheRefusalsBeforeIt() throws Exception {
        rates.putAll(Map.of(
                "viewer_refusals:reason=no_capacity", 0.5,
                "scheduler_asks_unmet_last_resort", 1.0,
                "origin_rescues_refused", 1.0));
        changes.putAll(Map.of("cap_bytes_per_second", 5e7, "origin_cap_bytes_per_second", 5e7));
        show();

        assertThat(header())
                .isEqualTo("warn: 25% of sampled requests were refused in the last 30 s;"
                        + " central's cap has since been raised to 400 Mbps");
    }

    @Test
    void oneThatIsFullAgainIs() throws Exception {
        rates.putAll(Map.of("viewer_refusals:reason=no_capacity", 0.5, "origin_egress_bytes", 1.9e6));
        changes.putAll(Map.of("cap_bytes_per_second", 2e6, "origin_cap_bytes_per_second", 2e6));
        show();

        assertThat(header()).startsWith("bad").contains("central's cap is 16 Mbps");
    }

    @Test
    void theCapIsShownAsItWasSetWhateverTheSharesOfThoseThatAnswer() throws Exception {
        levels.putAll(Map.of("cap_bytes_per_second", 1_250.0, "origin_cap_bytes_per_second", 0.0));
        show();

        assertThat(tab.text("#tiles")).contains("of 0.01 Mbps");
    }

    @Test
    void whatWasSentUnderAHigherCapIsNotHeldAgainstALowerOne() throws Exception {
        changes.putAll(Map.of("cap_bytes_per_second", 62_500.0, "origin_cap_bytes_per_second", 51_500.0));
        show();

        assertThat(tiles().get(2)).isEqualTo("–");
        assertThat(tab.text("#tiles")).contains("just lowered to 0.5 Mbps");
    }

    @Test
    void theCapInUseIsAllThatServersSendHomesOverTheCapAsItWasSet() throws Exception {
        levels.putAll(Map.of(
                "cap_bytes_per_second", 62_500.0,
                "origin_cap_bytes_per_second", 51_500.0,
                "origin_placement_bytes_per_second", 6_000.0));
        rates.putAll(Map.of(
                "origin_egress_bytes", 44_000.0, "directory_egress_bytes", 1_000.0, "reserved_egress_bytes", 2_000.0));
        show();

        assertThat(tiles()).contains("warn: 80%");
        assertThat(tab.text("#tiles")).contains("of 0.5 Mbps; origins have no more");
    }

    @Test
    void theOnlyPlayingHomeDies() throws Exception {
        homeDies = true;
        show();

        assertThat(header()).isEqualTo("warn: 1 of 1 sampled homes that were playing stopped answering");
        assertThat(tiles()).startsWith("90%");
    }

    @Test
    void nobodyIsSaidToBeServedFromAnOriginThatIsDead() throws Exception {
        rates.put("viewer_bytes:source=peer", 0.0);
        dead.add("origin-0");
        show();

        assertThat(header()).isEqualTo("bad: No origin answers: only what boxes hold can play (and 1 more)");
    }

    @Test
    void aRevokedHomeIsNoShortage() throws Exception {
        rates.put("viewer_refusals:reason=revoked", 0.5);
        show();
        assertThat(header()).isEqualTo("bad: 25% of sampled requests are refused: a sampled home is revoked");
        assertThat(tab.text("#home-charts")).contains("revoked");
    }

    @Test
    void aRevokedGatewayRefusesWithoutAFetch() throws Exception {
        playNothing();
        rates.putAll(Map.of("viewer_requests", 0.0, "gateway_unavailable", 2.0, "gateway_revoked", 2.0));
        show();
        assertThat(header()).isEqualTo("bad: Every sampled request is refused: a sampled home is revoked");
        assertThat(tab.text("#home-charts")).contains("revoked");
    }

    @Test
    void aLostSegmentIsNoShortage() throws Exception {
        rates.put("viewer_refusals:reason=unavailable", 0.5);
        show();
        assertThat(header()).isEqualTo("bad: 25% of sampled requests are refused: origins lack it, or cannot read it");
    }

    @Test
    void aServerThatIsCutOffFromControl() throws Exception {
        levels.put("directory_unchecked_seconds", 50.0);
        show();
        assertThat(header()).startsWith("warn").endsWith("2 of 9 servers need attention");
        assertThat(tab.text("#servers")).contains("has not heard control");
    }

    @Test
    void figuresThatStandStillAreCalledOld() throws Exception {
        show();
        tab.evaluate("""
                fetch = async () => ({ json: async () => ({ frames: [] }) });
                import('./verdict.js').then(({ follow }) => follow(() => {}, 3000, 5))""");
        tab.awaitText("#health", "these figures are old");
    }

    @Test
    void everyRequestRefused() throws Exception {
        playNothing();
        rates.put("viewer_refusals:reason=no_scheduler", 2.0);
        show();

        assertThat(header()).isEqualTo("bad: Every sampled request is refused");
        assertThat(tiles()).contains("bad: 100,000");
    }

    @Test
    void requestsThatHaveNotEnded() throws Exception {
        playNothing();
        rates.put("viewer_requests", 0.0);
        levels.put("viewer_requests_open", 1.0);
        show();

        assertThat(header()).startsWith("warn: Sampled viewers are waiting");
        assertThat(tiles()).startsWith("–", "–", "25%");
    }

    @Test
    void everyBoxDead() throws Exception {
        loseBoxes();
        show();

        assertThat(header()).startsWith("bad: Viewers in north have no boxes");
        assertThat(tiles()).startsWith("0%", "0");
        assertThat(supply()).isEqualTo("bad: no boxes");
    }

    @Test
    void boxesThatNobodyCanConnectTo() throws Exception {
        levels.putAll(Map.of(
                "scheduler_boxes_reachable", 15.0,
                "scheduler_router_boxes:router=symmetric", 5.0,
                "scheduler_recent_connections:router=symmetric:outcome=connected", 5.0,
                "scheduler_recent_connections:router=symmetric:outcome=unreachable", 45.0));
        show();

        assertThat(header()).startsWith("bad: Boxes in north carry next to nothing");
        assertThat(supply()).isEqualTo("bad: carries nothing");
        assertThat(tab.text("#regions")).containsPattern("40\\s+75%\\s+10%");
        assertThat(tab.text("#routers")).containsPattern("symmetric\\s+10\\s+25%\\s+100\\s+10%");
    }

    @Test
    void homesThatNeedAnUpgrade() throws Exception {
        levels.put("scheduler_homes_other_version", 3.0);
        show();

        assertThat(header()).startsWith("warn: Up to 6 homes speak another version");
    }

    @Test
    void uploadsOff() throws Exception {
        loseBoxes();
        levels.put("scheduler_uploads_off", 1.0);
        show();

        assertThat(header()).startsWith("warn: Uploads are off");
        assertThat(tab.text("#tiles")).contains("with uploads off");
        assertThat(supply()).isEqualTo("warn: uploads off");
    }

    @Test
    void noBoxesAndNoOrigin() throws Exception {
        loseBoxes();
        dead.add("origin-0");
        show();

        assertThat(header()).isEqualTo("bad: Viewers have no source: no box and no origin (and 3 more)");
        assertThat(tiles()).startsWith("0%", "0", "–");
    }

    @Test
    void aShortageWithSlowDecisions() throws Exception {
        levels.putAll(Map.of("scheduler_shortage", 1.0, "viewer_decision_seconds:percentile=p99", 0.051));
        rates.putAll(Map.of("origin_egress_bytes", 950_000.0, "gateway_steered_down", 0.5));
        show();

        assertThat(header()).isEqualTo("warn: Some viewers in north get a lower bit rate (and 3 more)");
        assertThat(tiles()).contains("warn: 95%", "warn: 51 ms");
        assertThat(tab.text("#alarms")).contains("Most viewers in north find no box");
    }

    @Test
    void anOriginThatTurnsAwayRescues() throws Exception {
        rates.put("origin_rescues_refused", 3.0);
        show();

        assertThat(header()).startsWith("bad: Central is full");
    }

    @Test
    void aGatewayRefusesWhileItsFetchIsStillTrying() throws Exception {
        playNothing();
        rates.putAll(Map.of("viewer_requests", 0.0, "gateway_unavailable", 0.1));
        show();

        assertThat(header()).startsWith("bad: Every sampled request is refused").contains("cap is 8 Mbps");
        assertThat(tiles()).contains("bad: 100,000");
    }

    @Test
    void boxesRejoinAfterUploadsWereOff() throws Exception {
        loseBoxes();
        levels.putAll(Map.of("scheduler_uploads_resuming", 1.0, "scheduler_recent_asks_first", 500.0));
        show();

        assertThat(header()).isEqualTo("warn: Uploads are on again, but no box in north has come back yet");
    }

    @Test
    void oneOfTwoRegionsLosesItsScheduler() throws Exception {
        cluster.region("south", 1, 1, Region.UNLIMITED);
        dead.add("scheduler-south-0");
        show();

        assertThat(header()).startsWith("warn: No scheduler answers in south: viewers there get only what other");
    }

    @Test
    void viewersWithoutUdpAreOnTheFallback() throws Exception {
        rates.putAll(Map.of("gateway_cut_off", 1.0, "viewer_bytes:source=fallback", 1e6));
        show();

        assertThat(header()).isEqualTo("warn: Some viewers reach no scheduler, and are sent to the fallback");
        assertThat(tab.text("#tiles")).contains("45%", "50% fallback");
    }

    @Test
    void aFrozenChannelStaysInViewOnAScrolledPage() throws Exception {
        levels.put("origin_frozen_channels", 1.0);
        show();

        assertThat(header()).startsWith("bad: A live stream has stopped");
        assertThat(tab.evaluate("""
                scrollTo(0, 1500);
                [scrollY, document.querySelector('#health').getBoundingClientRect().top > 0].join()""")).isEqualTo("1500,true");
    }

    @Test
    void anAmberTileOrADrainedSchedulerReachesTheHeader() throws Exception {
        rates.put("origin_egress_bytes", 950_000.0);
        levels.put("scheduler_drained", 1.0);
        show();

        assertThat(header()).startsWith("warn: Viewers are being served, from peers. Drained: scheduler-north-0");
        assertThat(tab.text("#alarms")).isEqualTo("Central is at its cap of 8 Mbps");
    }

    @Test
    void aServerThatRunsButFailsHomesIsNamedWithItsCause() throws Exception {
        levels.put("homes_failed_share:failing=origin-0:cause=unreachable:port=tcp/7200", 0.8);
        show();

        assertThat(header()).startsWith("bad: origin-0: 80% of the homes that need it get no answer at tcp/7200");
        assertThat(tab.text("#servers")).containsPattern("origin-0\\s+failing");
    }

    @Test
    void refusalsOutsideTheSampleReachTheHeader() throws Exception {
        levels.put("homes_failed_share:failing=north:cause=cap_full:port=", 1.0);
        show();

        assertThat(header())
                .startsWith("bad: In north, 100% of viewers are refused")
                .contains("at its cap");
    }

    @Test
    void deadBoxesAreNotSaidToBeOnTheirWayBack() throws Exception {
        loseBoxes();
        levels.putAll(Map.of("scheduler_uploads_resuming", 1.0, "scheduler_boxes_overdue", 1.0));
        show();

        assertThat(header()).startsWith("bad: Viewers in north have no boxes");
    }

    @Test
    void aStallingTitleIsNamedAndItsNameStaysText() throws Exception {
        String name = "<img src><b>Film</b>";
        addViewing("all", "", 1, 1_000, 0.01);
        addViewing("isp", "Redline", 1, 600, 0.01);
        addViewing("title", name, 1, 20, 0.4);
        for (int rank = 2; rank <= 5; rank++) {
            addViewing("title", "other" + rank, rank, 200, 0);
        }
        show();

        assertThat(header())
                .isEqualTo("bad: Viewers of title " + name + " are stalled for 40% of the time (in 8 of 20 networks)");
        assertThat(tab.text("#viewing"))
                .containsPattern("(?s)Redline.*" + name + "\\s+400\\s+40%.*other3")
                .doesNotContain("other4");
        assertThat(tab.evaluate("String(document.querySelectorAll('#viewing img, #viewing b, #health *').length)"))
                .isEqualTo("0");
        tab.click("#more-TITLE");
        tab.awaitText("#viewing", "other5");
    }

    private void addViewing(String kind, String name, int rank, double networks, double stalled) {
        Map.of(
                        "rank",
                        (double) rank,
                        "viewers",
                        20 * networks,
                        "networks",
                        networks,
                        "troubled_networks",
                        stalled * networks,
                        "trouble_ratio",
                        stalled,
                        "stalled_ratio",
                        stalled,
                        "alarm",
                        stalled > 0.1 ? 1.0 : 0.0)
                .forEach((figure, value) -> levels.put("viewing_" + figure + ":kind=" + kind + ":name=" + name, value));
    }

    private void playNothing() {
        rates.replaceAll((key, rate) -> key.contains("_bytes:") ? 0 : rate);
    }

    private void goQuiet() {
        rates.replaceAll((_, _) -> 0.0);
        levels.put("viewer_decision_seconds:percentile=p99", 0.0);
    }

    private void loseBoxes() {
        levels.put("scheduler_boxes", 0.0);
        rates.put("viewer_bytes:source=peer", 0.0);
    }

    /** Also checks that every verdict and alarm is on the first screen. */
    private void show() throws Exception {
        ClusterSpec spec = cluster.build();
        History history = new History(spec, List.of(HOME));
        for (int second = 1; second <= (homeDies ? 5 : 3); second += 2) {
            Map<URI, ServerStatus> answers = new HashMap<>(Map.of(HOME, status("home|viewer|gateway", second, false)));
            for (Server server : spec.servers()) {
                if (!dead.contains(server.name())) {
                    boolean leads = server.role().isReplicated() && server.index() == 0;
                    answers.put(
                            server.metricsUri(),
                            status(
                                    server.role() == Role.SCHEDULER
                                            ? "scheduler|directory|reserved|cap"
                                            : server.role().label() + "|cap|homes|viewing",
                                    second,
                                    leads));
                }
            }
            if (second == 5) {
                answers.remove(HOME);
            }
            history.add(second * 1_000L, second * 1_000_000_000L, answers);
            levels.putAll(changes);
        }
        try (Listener listener = Listener.plain(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            Dashboard.serve(history, listener, "/");
            tab.visit("http://127.0.0.1:" + listener.port() + "/");
            tab.awaitText("#servers", "control-2");
            // The listener is about to go, and the page must not find that out before it has been read.
            tab.evaluate("fetch = () => new Promise(() => {})");
        }
        assertThat(tab.evaluate("""
                [...document.querySelectorAll('.pill, #tiles .stat')]
                  .filter((each) => each.getBoundingClientRect().right > 390 || each.getBoundingClientRect().bottom > 844)
                  .map((each) => each.innerText).join()""")).isEmpty();
    }

    private ServerStatus status(String prefixes, int second, boolean leads) {
        Map<String, Double> values = new HashMap<>(levels);
        rates.forEach((key, rate) -> values.put(key, rate * second));
        List<Sample> samples = new ArrayList<>(List.of(
                new Sample("replica_leader", Map.of(), leads ? 1 : 0),
                new Sample("home_info", Map.of("region", "north"), 1)));
        values.forEach((key, value) -> {
            String[] parts = key.split("[:=]", -1);
            if (key.matches("(" + prefixes + ")_.*")) {
                Map<String, String> labels = new HashMap<>();
                for (int at = 1; at < parts.length; at += 2) {
                    labels.put(parts[at], parts[at + 1]);
                }
                samples.add(new Sample(parts[0], labels, value));
            }
        });
        return new ServerStatus(List.of(), samples);
    }

    private static String header() throws InterruptedException {
        return toned("#health").getFirst();
    }

    private static String supply() throws InterruptedException {
        return toned("#regions .pill").getFirst();
    }

    private static List<String> tiles() throws InterruptedException {
        return toned("#tiles .value");
    }

    /** Each element's text, after its colour if it has one. */
    private static List<String> toned(String selector) throws InterruptedException {
        return tab.evaluate("[...document.querySelectorAll('" + selector + "')]"
                        + ".map((each) => [each.classList[1], each.innerText].filter(Boolean).join(': ')).join('\\n')")
                .lines()
                .toList();
    }
}
