package hearthcast.lab.report;

import hearthcast.lab.record.Measure;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.record.Timing;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Works out {@code report.json}. A figure that the record cannot give is null, never zero. */
final class Figures {
    private static final int VERSION = 1;
    private static final int WORST_WINDOW_S = 10;
    private static final double PER_100K = 100_000;
    private static final MathContext SHOWN = new MathContext(7, RoundingMode.HALF_EVEN);

    private final RunFacts run;
    private final Score score;
    private final Context context;
    private final ObjectNode json = JsonNodeFactory.instance.objectNode();

    private Figures(RunFacts run, Score score, Context context) {
        this.run = run;
        this.score = score;
        this.context = context;
    }

    static ObjectNode of(RunFacts run, Findings findings, Score score, Context context) {
        Figures figures = new Figures(run, score, context);
        figures.putRun(findings);
        figures.putRequests();
        figures.putCosts();
        figures.putTiming("decision_ms", Timing.DECISION, 1e3);
        figures.putTiming("first_segment_ms", Timing.FIRST_SEGMENT, 1e3);
        figures.putTiming("receipt_ack_s", Timing.RECEIPT_ACK, 1e6);
        figures.putRegions();
        figures.putEvidence(findings);
        return figures.json;
    }

    private void putRun(Findings findings) {
        json.put("version", VERSION).put("scenario", run.scenario()).put("seed", run.seed());
        json.put("mode", run.mode()).put("policy", run.policy()).put("shrink", run.shrink());
        json.put("cap_mbps", run.capMbps()).put("warmup_s", run.warmupUs() / 1e6);
        json.put("duration_s", run.durationUs() / 1e6).put("leased", run.leased());
        json.put("top_kbps", run.topKbps() == 0 ? null : run.topKbps());
        context.notApplied().forEach(json.putArray("not_applied")::add);
        ObjectNode promises = json.putObject("promises");
        for (Promise promise : Promise.values()) {
            promises.put(RowKind.word(promise), findings.of(promise).count() == 0);
        }
    }

    private void putRequests() {
        long requests = score.scored(Score.REQUESTS);
        json.put("requests", requests);
        json.put("refused_per_100k", ratio(score.scored(Score.REFUSED) * PER_100K, requests));
        json.put("downgraded_per_100k", ratio(score.scored(Score.DOWNGRADED) * PER_100K, requests));
        json.put("mean_kbps", ratio((double) score.scored(Score.KBPS), requests));
        double worst = 0;
        for (int region = 0; region < context.regions().size(); region++) {
            worst = Math.max(worst, worstWindow(region));
        }
        json.put("worst_10s_refused_per_100k", requests == 0 ? null : ratio(worst * PER_100K, 1));
        score.reasons().forEach(json.putObject("refused_by_reason")::put);
        long live = measured(Measure.LIVE_REQUESTS);
        long lowered = measured(Measure.LIVE_DOWNGRADED);
        json.put("live_requests", live);
        json.put("live_refused_per_100k", ratio((live - lowered - measured(Measure.LIVE_ON_TOP)) * PER_100K, live));
        json.put("live_downgraded_per_100k", ratio(lowered * PER_100K, live));
        long viewings = measured(Measure.VIEWINGS);
        json.put("clean_viewing_share", ratio((double) (viewings - measured(Measure.SPOILED_VIEWINGS)), viewings));
        json.put("switches_per_minute", ratio(measured(Measure.SWITCHES) * 60_000.0, measured(Measure.PLAYED_MS)));
    }

    private double worstWindow(int region) {
        int first = score.firstScoredSecond();
        int last = Math.max(first, score.askingSeconds() - WORST_WINDOW_S);
        double worst = 0;
        for (int from = first; from <= last; from++) {
            long requests = score.sum(region, Score.REQUESTS, from, from + WORST_WINDOW_S);
            long refused = score.sum(region, Score.REFUSED, from, from + WORST_WINDOW_S);
            worst = Math.max(worst, (double) refused / (double) Math.max(1, requests));
        }
        return worst;
    }

    private void putCosts() {
        long played = measured(Measure.PLAYED_BYTES);
        json.put("central_share", ratio((double) score.scoredSum(Score.EGRESS_BYTES), played));
        json.put("central_played_share", ratio((double) measured(Measure.PLAYED_CENTRAL_BYTES), played));
        json.put("cross_region_share", ratio((double) measured(Measure.CROSS_REGION_BYTES), played));
        json.put("cross_isp_share", ratio((double) measured(Measure.CROSS_ISP_BYTES), measured(Measure.PEER_BYTES)));
        json.put("copy_share", ratio((double) measured(Measure.COPIED_BYTES), played));
        json.put("waste_share", ratio((double) measured(Measure.WASTED_BYTES), played));
        json.put("central_peak_over_cap", ratio((double) context.busiestSecondBytes(), run.capBytesPerS()));
        boolean measuresRecorded = played > 0 || score.total(Measure.ASKS) > 0;
        long requests = measuresRecorded ? score.scored(Score.REQUESTS) : 0;
        json.put("asks_per_request", ratio((double) measured(Measure.ASKS), requests));
        json.put("dead_grants_per_100k", ratio(measured(Measure.DEAD_GRANTS) * PER_100K, requests));
        json.put(
                "stale_reloads_per_100k",
                ratio(measured(Measure.STALE_RELOADS) * PER_100K, run.leased() ? measured(Measure.RELOADS) : 0));
        json.put("peak_asks_per_request", requests == 0 ? null : ratio(peakAsks(), 1));
        json.put("peak_origin_bids_per_request", requests == 0 ? null : ratio(peakBids(), 1));
        long datagrams = measured(Measure.SCHEDULER_DATAGRAMS);
        json.put("scheduler_datagrams_per_request", ratio((double) datagrams, datagrams == 0 ? 0 : requests));
        json.put(RowKind.word(Measure.SCHEDULER_DATAGRAMS_DROPPED), score.total(Measure.SCHEDULER_DATAGRAMS_DROPPED));
        for (Measure count : Measure.BREACHES) {
            json.put(RowKind.word(count), score.total(count));
        }
    }

    private double peakAsks() {
        double peak = 0;
        for (int second = score.firstScoredSecond(), end = score.askingSeconds(); second < end; second++) {
            for (int region = 0; region < context.regions().size(); region++) {
                long requests = score.sum(region, Score.REQUESTS, second, second + 1);
                long asks = score.sum(region, Score.column(Measure.ASKS), second, second + 1);
                peak = requests == 0 ? peak : Math.max(peak, (double) asks / (double) requests);
            }
        }
        return peak;
    }

    private double peakBids() {
        double peak = 0;
        for (int second = score.firstScoredSecond(), end = score.askingSeconds(); second < end; second++) {
            long requests = score.requests(second, second + 1);
            long bids = score.total(Measure.ORIGIN_BIDS, second, second + 1);
            peak = requests == 0 ? peak : Math.max(peak, (double) bids / (double) requests);
        }
        return peak;
    }

    private void putTiming(String key, Timing timing, double usPerUnit) {
        Histogram histogram = score.timing(timing);
        double divisor = histogram.getTotalCount() == 0 ? 0 : usPerUnit;
        json.putObject(key)
                .put("p50", ratio((double) histogram.getValueAtPercentile(50), divisor))
                .put("p99", ratio((double) histogram.getValueAtPercentile(99), divisor))
                .put("p999", ratio((double) histogram.getValueAtPercentile(99.9), divisor));
    }

    private void putRegions() {
        ObjectNode regions = json.putObject("regions");
        int from = score.firstScoredSecond();
        int until = score.askingSeconds();
        for (String name : context.regions().stream().sorted().toList()) {
            int region = context.regions().indexOf(name);
            long requests = score.sum(region, Score.REQUESTS, from, until);
            long refused = score.sum(region, Score.REFUSED, from, until);
            long downgraded = score.sum(region, Score.DOWNGRADED, from, until);
            regions.putObject(name)
                    .put("requests", requests)
                    .put("refused_per_100k", ratio(refused * PER_100K, requests))
                    .put("downgraded_per_100k", ratio(downgraded * PER_100K, requests))
                    .put("mean_kbps", ratio((double) score.sum(region, Score.KBPS, from, until), requests));
        }
    }

    private void putEvidence(Findings findings) {
        ObjectNode checked = json.putObject("checked")
                .put("requests", score.totalRequests())
                .put("boxes", context.boxes())
                .put("leases", context.leases())
                .put("receipts_acked", context.receiptsAcked())
                .put("receipts_unanswered", context.receiptsUnanswered())
                .put("receipts_rejected", context.receiptsRejected())
                .put("receipts_expired", context.receiptsExpired())
                .put("clock_error_us", context.clockErrorUs())
                .put("boxes_sampled_one_in", run.sampleOneIn())
                .put("hosts_checked_alone", context.hostsCheckedAlone())
                .put("scope", scope());
        context.filesCutShort().forEach(checked.putArray("files_cut_short")::add);
        ObjectNode violations = json.putObject("violations");
        for (Promise promise : Promise.values()) {
            Findings.Stored found = findings.of(promise);
            ArrayNode first = violations
                    .putObject(RowKind.word(promise))
                    .put("count", found.count())
                    .putArray("first");
            found.examples().forEach(example -> first.add(example.text()));
        }
    }

    private String scope() {
        String requests = context.hostsCheckedAlone() == 0
                ? "Every request was checked."
                : "Every request was checked, on the host that made it.";
        if (!run.leased()) {
            return requests + " This policy has no leases or receipts, so slots and credit have nothing to check.";
        }
        return requests
                + (run.sampleOneIn() == 1
                        ? " Leases and receipts were checked for every box."
                        : " Leases and receipts were checked for a sample of one box in " + run.sampleOneIn() + ".");
    }

    private long measured(Measure measure) {
        return score.scoredSum(Score.column(measure));
    }

    private static @Nullable Double ratio(double part, long whole) {
        return ratio(part, (double) whole);
    }

    private static @Nullable Double ratio(double part, double whole) {
        return whole == 0 ? null : new BigDecimal(part / whole, SHOWN).doubleValue();
    }
}
