package hearthcast.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.viewer.Refusal;
import hearthcast.lab.record.CsvRecorder;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.RecordContents;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.record.Timing;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Report;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The same evening, checked as it goes, from files, and from hosts' summaries. */
class AuditTest {
    private static final long SECOND_US = 1_000_000;
    private static final int SECONDS = 120;
    private static final int BOXES = 20;
    private static final int SHRINK = 10;

    @TempDir
    Path dir;

    @ParameterizedTest
    @NullSource
    @EnumSource
    void onlineAndFromFilesAgree(@Nullable Promise broken) {
        Audit audit = new Audit(run(1));
        try (Recorder online = audit.recorder();
                Recorder files = CsvRecorder.buffered(dir, "all", run(1))) {
            evening(online, online, broken, audit::advance);
            evening(files, files, broken, _ -> {});
        }
        RecordContents.write(dir);
        Report report = audit.finish();
        assertThat(Arrays.stream(Promise.values())
                        .filter(promise -> !report.kept(promise))
                        .toList())
                .isEqualTo(broken == null ? List.of() : List.of(broken));
        assertThat(figures(Checker.check(List.of(dir)))).isEqualTo(figures(report));
    }

    @Test
    void everyFigureFollowsFromTheRows() {
        Audit audit = new Audit(run(1));
        try (Recorder recorder = audit.recorder()) {
            evening(recorder, recorder, null, audit::advance);
        }
        JsonNode json = audit.finish().json();
        assertThat(json.path("requests").asInt()).isEqualTo(2_000);
        assertThat(json.path("refused_per_100k").asDouble()).isEqualTo(500);
        assertThat(json.path("worst_10s_refused_per_100k").asDouble()).isEqualTo(10_000);
        assertThat(json.path("mean_kbps").asDouble()).isEqualTo(3_980);
        assertThat(json.path("central_share").asDouble()).isEqualTo(0.05025126);
        assertThat(json.path("central_peak_over_cap").asDouble()).isEqualTo(0.01);
        assertThat(json.path("asks_per_request").asDouble()).isEqualTo(2);
        assertThat(json.at("/decision_ms/p999").asDouble()).isBetween(8.0, 8.01);
        assertThat(json.at("/checked/receipts_acked").asInt()).isEqualTo(SECONDS * BOXES);
        assertThat(json.at("/not_applied/0").asString()).isEqualTo("event 1, \"old\" disk");
    }

    @ParameterizedTest
    @NullSource
    @EnumSource(names = {"VERIFIED", "DEADLINE"})
    void aHostsSummaryStandsInForItsRequests(@Nullable Promise broken) {
        Path viewers = dir.resolve("viewers");
        Path boxes = dir.resolve("boxes");
        try (Recorder first = CsvRecorder.buffered(viewers, "viewers", run(3));
                Recorder second = CsvRecorder.durable(boxes, "boxes", run(3))) {
            evening(first, second, broken, _ -> {});
        }
        Report full = checkHosts(viewers, boxes);
        Checker.condense(viewers);
        Checker.condense(boxes);
        Report condensed = checkHosts(viewers, boxes);

        assertThat(viewers.resolve("record/asks-viewers.csv")).doesNotExist();
        assertThat(condensed.violations()).isEqualTo(full.violations()).hasSize(broken == null ? 0 : 1);
        assertThat(condensed.json().at("/checked/scope").asString()).contains("on the host", "one box in 3");
        assertThat(condensed.json().at("/checked/boxes").asInt()).isBetween(1, BOXES - 1);
        assertThat(figures(condensed).without("checked"))
                .isEqualTo(figures(full).without("checked"));
    }

    private static Report checkHosts(Path first, Path second) {
        RecordContents.write(first, 0, 2, 0);
        RecordContents.write(second, 1, 2, 0);
        return Checker.check(List.of(first, second));
    }

    @Test
    void aRowAboutTheForgottenPastIsNotIgnored() {
        Audit audit = new Audit(run(1));
        try (Recorder recorder = audit.recorder()) {
            evening(recorder, recorder, null, audit::advance);
            recorder.lease(1, 9, 0, 7, 0, SECOND_US);
            recorder.egress(0, 1);
        }
        assertThat(audit.finish().violations()).hasSize(2).allMatch(line -> line.contains("too late to judge"));
    }

    private static RunFacts run(int sampleOneIn) {
        return new RunFacts(
                "sim",
                "hearthcast",
                "test",
                1,
                SHRINK,
                8,
                20 * SECOND_US,
                SECONDS * SECOND_US,
                List.of("east", "west"),
                true,
                sampleOneIn,
                0,
                1);
    }

    /** Leases are named differently in files, so the wording of violations is left out. */
    private static ObjectNode figures(Report report) {
        ObjectNode json = report.json().deepCopy();
        json.path("violations").forEach(promise -> ((ObjectNode) promise).remove("first"));
        return json;
    }

    /** Each box serves one request a second. One box's viewer is refused from 50 s to 60 s. */
    private static void evening(Recorder viewers, Recorder boxes, @Nullable Promise broken, LongConsumer advance) {
        viewers.clock("host", 0);
        viewers.notApplied("event 1, \"old\" disk");
        for (int box = 1; box <= BOXES; box++) {
            boxes.box(box, box % 2, "cable");
            boxes.slots(box, -SECOND_US, 1);
        }
        for (int second = 0; second < SECONDS; second++) {
            for (int box = 1; box <= BOXES; box++) {
                Promise fault = second == 30 && box == 2 ? broken : null;
                request(viewers, second, box, fault);
                upload(viewers, boxes, second, box, fault);
            }
            boxes.egress(second * SECOND_US, second == 30 && broken == Promise.CAP ? 100_001 : 1_000);
            advance.accept((second + 1) * SECOND_US);
        }
        for (int box = 1; box <= BOXES; box++) {
            int receipts = SECONDS + (box == 2 && broken == Promise.CREDIT ? 1 : 0);
            boxes.ledger(box, receipts, receipts * 1_000L);
        }
    }

    private static void request(Recorder recorder, int second, int box, @Nullable Promise fault) {
        long request = second * 100L + box;
        long atUs = second * SECOND_US;
        recorder.ask(request, 100 + box, box % 2, box, second, 4_000, atUs, atUs + SECOND_US);
        recorder.count(Measure.ASKS, box % 2, atUs, 2);
        recorder.timing(Timing.DECISION, atUs, 8_000);
        if (box == 1 && second / 10 == 5) {
            recorder.refused(request, atUs + 5, Refusal.TOO_SLOW);
            return;
        }
        recorder.manifest(box, second, 4_000, new byte[] {(byte) box, (byte) second});
        byte[] played = {(byte) box, (byte) (fault == Promise.VERIFIED ? 0 : second)};
        recorder.played(request, atUs + SECOND_US + (fault == Promise.DEADLINE ? 1 : 0), 4_000, played);
        recorder.count(Measure.PLAYED_BYTES, box % 2, atUs, 1_000);
    }

    private static void upload(Recorder holder, Recorder source, int second, int box, @Nullable Promise fault) {
        long atUs = second * SECOND_US;
        source.spent(box, 5, second, atUs + SECOND_US + (fault == Promise.SLOTS ? 1 : 0));
        holder.lease(box, 5, second, 7, atUs, atUs + 4 * SECOND_US);
        for (int number : second < 60 ? List.of(second) : List.of(second, second - 60)) {
            source.receipt(box, 5, number, 1_000, ReceiptState.SENT, atUs);
            source.receipt(box, 5, number, 1_000, ReceiptState.ACKED, atUs + box * 1_000L);
        }
    }
}
