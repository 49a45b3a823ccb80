package hearthcast.lab.check;

import static hearthcast.lab.report.Findings.seconds;

import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Score;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Promises 1 and 2 for a share of the requests. A request's ask must come before its end.
 *
 * <p>One viewer's clock stamps both, so no clock error is allowed.
 */
final class RequestRule {
    /** Later than any time in a record. */
    static final long NEVER = 1L << 60;

    /** What a frozen viewer gets, once it runs again, to end the requests that are overdue. */
    private static final long THAW_US = 100_000;

    private final Findings findings;
    private final Naming naming;
    private final Long2ObjectHashMap<Ask> open = new Long2ObjectHashMap<>();
    private final List<Overdue> overdue = new ArrayList<>();

    /** The content stands for the title and the segment's number together, and {@code kbps} is its top rung. */
    record Ask(long viewer, int region, long content, int kbps, long atUs, long deadlineUs) {}

    /** Kept until the end, when it is known whose viewers were dead or frozen. */
    private record Overdue(long request, Ask ask, long endedUs, String how) {}

    /** The publisher's side. Hashes are compared by a 64-bit digest, of which 0 means none. */
    @FunctionalInterface
    interface Manifest {
        long digest(long content, int kbps);
    }

    /** A viewer that is not merely frozen has lost its requests. */
    record Outage(long fromUs, long untilUs, boolean frozen) {}

    RequestRule(Findings findings, Naming naming) {
        this.findings = findings;
        this.naming = naming;
    }

    void ask(long request, Ask ask, Score score) {
        if (open.put(request, ask) == null) {
            score.asked(ask.region(), ask.atUs(), ask.deadlineUs());
        } else {
            violate(Promise.DEADLINE, request, ask.atUs(), "was asked twice under one id");
        }
    }

    void played(long request, long atUs, int kbps, long digest, Manifest manifest, Score score) {
        Ask ask = end(request, atUs);
        if (ask == null) {
            violate(Promise.VERIFIED, request, atUs, "played a segment that no open ask names");
            return;
        }
        score.played(ask.region(), ask.atUs(), ask.kbps(), kbps);
        long published = manifest.digest(ask.content(), kbps);
        if (published == 0) {
            violate(Promise.VERIFIED, request, atUs, "played a segment that the manifest lacks at " + kbps + " kbps");
        } else if (published != digest) {
            violate(Promise.VERIFIED, request, atUs, "played bytes whose hash differs from the manifest's");
        }
    }

    void refused(long request, long atUs, String reason, Score score) {
        Ask ask = end(request, atUs);
        if (ask != null) {
            score.refused(ask.region(), ask.atUs(), reason);
        }
        if (reason.isEmpty()) {
            violate(Promise.DEADLINE, request, atUs, "was refused without a reason");
        }
    }

    void finish(LongFunction<List<Outage>> outages, Score score) {
        open.forEachLong((request, ask) -> {
            score.refused(ask.region(), ask.atUs(), "never_ended");
            overdue.add(new Overdue(request, ask, NEVER, "never ended"));
        });
        for (Overdue each : overdue) {
            Ask ask = each.ask();
            if (each.endedUs() > dueUs(ask, outages.apply(ask.viewer()))) {
                violate(Promise.DEADLINE, each.request(), ask.deadlineUs(), each.how());
            }
        }
    }

    /** The deadline, put off for as long as the viewer could not meet it. */
    private static long dueUs(Ask ask, List<Outage> outages) {
        long dueUs = ask.deadlineUs();
        for (Outage outage : outages.stream()
                .sorted(Comparator.comparingLong(Outage::fromUs))
                .toList()) {
            if (outage.fromUs() <= dueUs && outage.untilUs() >= ask.atUs()) {
                dueUs = Math.max(dueUs, outage.frozen() ? outage.untilUs() + THAW_US : NEVER);
            }
        }
        return dueUs;
    }

    private @Nullable Ask end(long request, long atUs) {
        Ask ask = open.remove(request);
        if (ask == null) {
            violate(Promise.DEADLINE, request, atUs, "ended twice, or without being asked");
        } else if (atUs > ask.deadlineUs()) {
            overdue.add(new Overdue(
                    request, ask, atUs, "ended " + seconds(atUs - ask.deadlineUs()) + " after its deadline"));
        } else if (atUs < ask.atUs()) {
            violate(Promise.DEADLINE, request, atUs, "ended before it was asked");
        }
        return ask;
    }

    private void violate(Promise promise, long request, long atUs, String what) {
        findings.add(
                promise,
                atUs,
                () -> "at " + seconds(atUs) + ", request " + naming.request().apply(request) + " " + what);
    }
}
