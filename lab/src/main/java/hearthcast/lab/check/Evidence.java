package hearthcast.lab.check;

import hearthcast.lab.check.RequestRule.Outage;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.ProofStep;
import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.report.Context;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Regions;
import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import hearthcast.protocol.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Hands the rows of one run to the rules, from any number of threads. Each thread brings a {@link Score} of its own and
 * hands it in when it is done.
 */
final class Evidence {
    final Findings findings = new Findings();
    final Regions regions;

    private final RunFacts run;
    private final Striped<RequestRule> requests;
    private final Striped<SlotRule> slots;
    private final Striped<CreditRule> credit;
    private final Striped<GrantRule> grants;
    private final CapRule cap;
    private final HeldLeases heldLeases = new HeldLeases();

    private final Score total;
    private final Long2ObjectHashMap<List<Outage>> outages = new Long2ObjectHashMap<>();
    private final Map<Long, List<Outage>> freezes = new ConcurrentHashMap<>();
    private final Set<Context.Event> events =
            new TreeSet<>(Comparator.comparingLong(Context.Event::fromUs).thenComparing(Context.Event::label));
    private final Set<String> notApplied = new TreeSet<>();
    private final Set<String> filesCutShort = new TreeSet<>();
    private long clockErrorUs;
    private long boxes;
    private int summaries;

    /** @param honestReceipts whether every receipt in the record was earned, as in Hearthcast's own runs */
    Evidence(RunFacts run, Naming naming, boolean honestReceipts) {
        this.run = run;
        regions = new Regions(run.regions());
        total = newScore();
        requests = new Striped<>(() -> new RequestRule(findings, naming));
        slots = new Striped<>(() -> new SlotRule(findings, naming));
        credit = new Striped<>(() -> new CreditRule(findings, naming, honestReceipts));
        grants = new Striped<>(() -> new GrantRule(findings, naming));
        cap = new CapRule(findings, run.capBytesPerS());
    }

    Score newScore() {
        return new Score(run.warmupUs());
    }

    synchronized void add(Score score) {
        total.add(score);
    }

    synchronized void add(HostSummary summary) {
        summaries++;
        total.add(summary.score(), regions);
        summary.findings().forEach(findings::add);
    }

    synchronized void clock(long errorUs) {
        clockErrorUs = Math.max(clockErrorUs, errorUs);
    }

    synchronized void box() {
        boxes++;
    }

    synchronized void viewerDown(long viewer, Outage outage) {
        outages.computeIfAbsent(viewer, (long _) -> new ArrayList<>(1)).add(outage);
    }

    /** Comes before the home's leases. */
    void frozen(long home, long fromUs, long untilUs) {
        freezes.computeIfAbsent(home, _ -> new CopyOnWriteArrayList<>()).add(new Outage(fromUs, untilUs, true));
    }

    synchronized void event(String label, long fromUs, long untilUs) {
        events.add(new Context.Event(fromUs, untilUs, label));
    }

    synchronized void notApplied(String text) {
        notApplied.add(text);
    }

    /** The file has lost its end, and those promises rest on what was there. */
    synchronized void cutShort(Path file, List<Promise> promises) {
        String name = file.getFileName().toString();
        if (filesCutShort.add(name)) {
            promises.forEach(promise -> findings.unproven(promise, name + " is cut short"));
        }
    }

    void ask(long request, RequestRule.Ask ask, Score score) {
        RequestRule rule = requests.of(request);
        synchronized (rule) {
            rule.ask(request, ask, score);
        }
    }

    void played(long request, long atUs, int kbps, long digest, RequestRule.Manifest manifest, Score score) {
        RequestRule rule = requests.of(request);
        synchronized (rule) {
            rule.played(request, atUs, kbps, digest, manifest, score);
        }
    }

    void refused(long request, long atUs, String reason, Score score) {
        RequestRule rule = requests.of(request);
        synchronized (rule) {
            rule.refused(request, atUs, reason, score);
        }
    }

    void slots(long box, long atUs, long count) {
        SlotRule rule = slots.of(box);
        synchronized (rule) {
            rule.slots(box, atUs, count);
        }
    }

    void lease(long lease, long box, long holder, long fromUs, long untilUs) {
        SlotRule rule = slots.of(box);
        synchronized (rule) {
            rule.lease(lease, box, holder, fromUs, untilUs);
        }
        if (fromUs != untilUs || frozeOnBid(holder, fromUs)) {
            heldLeases.held(lease);
        }
    }

    /** Such a holder may prove a lease whose start it saw only once it was over. */
    private boolean frozeOnBid(long holder, long atUs) {
        return freezes.getOrDefault(holder, List.of()).stream()
                .anyMatch(freeze -> freeze.fromUs() <= atUs + Tuning.DEFAULT.maxLeaseUs() && atUs <= freeze.untilUs());
    }

    void spent(long lease, long box, long atUs) {
        SlotRule rule = slots.of(box);
        synchronized (rule) {
            rule.spent(lease, box, atUs);
        }
    }

    void receipt(long lease, long box, long bytes, ReceiptState state, long atUs) {
        CreditRule rule = credit.of(box);
        synchronized (rule) {
            rule.receipt(lease, box, bytes, state, atUs);
        }
        if (state == ReceiptState.ACKED) {
            heldLeases.credited(lease);
        }
    }

    /** A total may credit any lease that was proved, so each must have been held. */
    void proof(GrantRule.Step step) {
        GrantRule rule = grants.of(step.box());
        synchronized (rule) {
            rule.add(step);
        }
        if (step.kind() == ProofStep.PROVED) {
            heldLeases.credited(step.lease());
        }
    }

    void diskLost(long box, long fromUs, long untilUs) {
        CreditRule rule = credit.of(box);
        synchronized (rule) {
            rule.diskLost(box, fromUs, untilUs);
        }
    }

    void balance(long box, long receipts, long bytes) {
        CreditRule rule = credit.of(box);
        synchronized (rule) {
            rule.balance(box, receipts, bytes);
        }
    }

    void egress(long atUs, long bytes, Score score) {
        score.egress(atUs, bytes);
        synchronized (cap) {
            cap.egress(atUs, bytes);
        }
    }

    /** Judges and forgets what happened before {@code untilUs}. No row about that time may follow. */
    synchronized void judge(long untilUs) {
        long errorUs = clockErrorUs;
        slots.all().parallelStream().forEach(rule -> {
            synchronized (rule) {
                rule.judge(untilUs, errorUs);
            }
        });
        inParallel(credit, (rule, score) -> {
            synchronized (rule) {
                rule.forgetAcknowledged(score);
            }
        });
        grants.all().parallelStream().forEach(rule -> {
            synchronized (rule) {
                rule.judgeAcknowledged();
            }
        });
        synchronized (cap) {
            cap.judge(untilUs, CapRule.SECOND_US);
        }
    }

    /** Judges requests alone, once every thread is done. */
    HostSummary summarise() {
        finishRequests();
        return new HostSummary(
                HostSummary.VERSION,
                total.store(regions),
                List.of(findings.of(Promise.VERIFIED), findings.of(Promise.DEADLINE)));
    }

    /**
     * Judges the rest, once every thread is done.
     *
     * @param severalOrigins whether egress was timed by more than one clock
     */
    Report finish(boolean severalOrigins) {
        finishRequests();
        inParallel(slots, (rule, _) -> rule.judge(Long.MAX_VALUE, clockErrorUs));
        inParallel(credit, CreditRule::finish);
        inParallel(
                grants, (rule, _) -> rule.finish((box, atUs) -> credit.of(box).wasLost(box, atUs)));
        cap.judge(Long.MAX_VALUE, Math.max(1, CapRule.SECOND_US - (severalOrigins ? 2 * clockErrorUs : 0)));
        long leases = slots.all().stream().mapToLong(SlotRule::leases).sum();
        checkTotals(leases);
        long excess = total.total(Measure.UPLOADS_OVER_SLOTS);
        if (excess > 0) {
            findings.add(
                    Promise.SLOTS,
                    Findings.WHOLE_RUN,
                    () -> excess + " uploads began to move on a box with no slot free");
        }
        Context context = new Context(
                regions.names(),
                List.copyOf(events),
                List.copyOf(notApplied),
                List.copyOf(filesCutShort),
                clockErrorUs,
                cap.busiestBytes(),
                summaries,
                boxes,
                leases,
                receipts(ReceiptState.ACKED),
                receipts(ReceiptState.SENT),
                receipts(ReceiptState.REJECTED),
                receipts(ReceiptState.EXPIRED));
        return new Report(run, findings, total, context);
    }

    /** Catches whole kinds of row that went missing, by what the other kinds imply. */
    private void checkTotals(long leases) {
        long egress = total.totalEgressBytes();
        if (run.capBytesPerS() == 0 && egress > 0) {
            findings.unproven(Promise.CAP, "the record does not say what the cap was; give --cap-mbps");
        }
        long fromCentral = total.total(Measure.PLAYED_CENTRAL_BYTES);
        if (fromCentral > egress) {
            findings.unproven(
                    Promise.CAP, "viewers played " + fromCentral + " bytes from the origin, which recorded " + egress);
        }
        boolean peersServed = total.total(Measure.PLAYED_BYTES) > egress || (egress == 0 && total.totalPlayed() > 0);
        if (run.leased() && run.sampleOneIn() == 1 && peersServed) {
            if (leases == 0) {
                findings.unproven(Promise.SLOTS, "boxes served viewers, but no lease is recorded");
            }
            if (Arrays.stream(ReceiptState.values()).allMatch(state -> receipts(state) == 0)) {
                findings.unproven(Promise.CREDIT, "boxes served viewers, but no receipt is recorded");
            }
        }
        long unheld = heldLeases.creditedButNotHeld();
        if (leases > 0 && unheld > 0) {
            findings.unproven(
                    Promise.SLOTS, "holders recorded only a bid, or nothing, for " + unheld + " credited leases");
        } else if (leases > 0 && receipts(ReceiptState.ACKED) > leases + leases / 100) {
            // A frozen holder is excused, but that is rare.
            findings.unproven(Promise.SLOTS, "more leases were credited than their holders recorded as held");
        }
        if (total.totalRequests() == 0 && leases > 0 && total.total(Measure.COPIED_BYTES) == 0) {
            findings.unproven(Promise.VERIFIED, "leases are recorded, but no request");
            findings.unproven(Promise.DEADLINE, "leases are recorded, but no request");
        }
    }

    private void finishRequests() {
        inParallel(requests, (rule, score) -> rule.finish(viewer -> outages.getOrDefault(viewer, List.of()), score));
    }

    private long receipts(ReceiptState state) {
        return credit.all().stream().mapToLong(rule -> rule.outcomes(state)).sum();
    }

    private <T> void inParallel(Striped<T> rules, BiConsumer<T, Score> action) {
        add(rules.all().parallelStream()
                .collect(this::newScore, (score, rule) -> action.accept(rule, score), Score::add));
    }
}
