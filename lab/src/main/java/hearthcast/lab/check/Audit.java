package hearthcast.lab.check;

import hearthcast.core.viewer.Refusal;
import hearthcast.lab.record.FaultEffect;
import hearthcast.lab.record.Ids;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.ProofStep;
import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.record.Tally;
import hearthcast.lab.record.Timing;
import hearthcast.lab.report.Report;
import hearthcast.lab.report.Score;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Checks a run as it goes, with no files. It holds the open requests, the last half minute of leases and egress, the
 * unanswered receipts, and a few bits for each lease.
 */
public final class Audit {
    /** A row may be recorded this long after the time that it starts at. A later one is reported, not ignored. */
    private static final long LATEST_ROW_US = 30_000_000;

    private static final long JUDGE_EVERY_US = 15_000_000;

    private final RunFacts run;
    private final Evidence evidence;
    private final AtomicInteger openRecorders = new AtomicInteger();
    private long nextJudgementUs = Long.MIN_VALUE;

    public Audit(RunFacts run) {
        this.run = run;
        this.evidence = new Evidence(run, Naming.NUMBERS, true);
    }

    /** A recorder for one thread, to be closed before {@link #finish}. Rows must come in the order they happen. */
    public Recorder recorder() {
        openRecorders.incrementAndGet();
        return new Feed();
    }

    /** Says that every recorder has reached this time. Cheap to call often. */
    public synchronized void advance(long nowUs) {
        if (nowUs >= nextJudgementUs) {
            nextJudgementUs = nowUs + JUDGE_EVERY_US;
            // Rows from before the start may be written at any time before it.
            if (nowUs > LATEST_ROW_US) {
                evidence.judge(nowUs - LATEST_ROW_US);
            }
        }
    }

    public Report finish() {
        if (openRecorders.get() != 0) {
            throw new IllegalStateException("a recorder is still open");
        }
        return evidence.finish(false);
    }

    private final class Feed implements Recorder, RequestRule.Manifest {
        private final Score score = evidence.newScore();
        private long publishedContent;
        private int publishedKbps;
        private long publishedDigest;
        private boolean closed;

        @Override
        public void clock(String host, long errorUs) {
            evidence.clock(errorUs);
        }

        @Override
        public void box(long box, int region, String boxClass) {
            if (run.samples(box)) {
                evidence.box();
            }
        }

        @Override
        public void home(long home, String nat, boolean ipv6) {}

        @Override
        public void slots(long box, long atUs, int slots) {
            if (run.samples(box)) {
                evidence.slots(box, atUs, slots);
            }
        }

        @Override
        public void manifest(int title, int segment, int kbps, byte[] sha256) {
            publishedContent = content(title, segment);
            publishedKbps = kbps;
            publishedDigest = Digest.of(sha256, 0, sha256.length);
        }

        @Override
        public long digest(long content, int kbps) {
            return content == publishedContent && kbps == publishedKbps ? publishedDigest : 0;
        }

        @Override
        public void fault(int event, String node, long fromUs, long untilUs, FaultEffect effect) {
            boolean isHome = !node.isEmpty() && node.chars().allMatch(Character::isDigit);
            if (isHome) {
                if (effect == FaultEffect.FROZEN) {
                    evidence.frozen(Long.parseLong(node), fromUs, untilUs);
                }
                if (effect == FaultEffect.OLD_DISK) {
                    evidence.diskLost(Long.parseLong(node), fromUs, untilUs);
                } else {
                    evidence.viewerDown(
                            Long.parseLong(node),
                            new RequestRule.Outage(fromUs, untilUs, effect == FaultEffect.FROZEN));
                }
            }
        }

        @Override
        public void ask(
                long request, long viewer, int region, int title, int segment, int kbps, long atUs, long deadlineUs) {
            evidence.ask(
                    request,
                    new RequestRule.Ask(
                            viewer, region, content(title, segment), Math.max(kbps, run.topKbps()), atUs, deadlineUs),
                    score);
        }

        @Override
        public void played(long request, long atUs, int kbps, byte[] sha256) {
            evidence.played(request, atUs, kbps, Digest.of(sha256, 0, sha256.length), this, score);
        }

        @Override
        public void refused(long request, long atUs, Refusal reason) {
            evidence.refused(request, atUs, RowKind.word(reason), score);
        }

        @Override
        public void lease(long box, long term, int number, long holder, long fromUs, long untilUs) {
            if (run.samples(box)) {
                evidence.lease(Ids.lease(box, term, number), box, holder, fromUs, untilUs);
            }
        }

        @Override
        public void spent(long box, long term, int number, long atUs) {
            if (run.samples(box)) {
                evidence.spent(Ids.lease(box, term, number), box, atUs);
            }
        }

        @Override
        public void receipt(long box, long term, int number, long bytes, ReceiptState state, long atUs) {
            if (run.samples(box)) {
                evidence.receipt(Ids.lease(box, term, number), box, bytes * run.shrink(), state, atUs);
            }
        }

        @Override
        public void proof(long box, long term, int number, ProofStep step, long bytes, long atUs) {
            if (run.samples(box)) {
                evidence.proof(new GrantRule.Step(
                        Ids.lease(box, term, number), box, term, number, step, bytes * run.shrink(), atUs));
            }
        }

        @Override
        public void ledger(long box, long receipts, long bytes) {
            if (run.samples(box)) {
                evidence.balance(box, receipts, bytes * run.shrink());
            }
        }

        @Override
        public void egress(long atUs, long bytes) {
            evidence.egress(atUs, bytes * run.shrink(), score);
        }

        @Override
        public void count(Measure measure, int region, long atUs, long amount) {
            score.count(measure, region, Tally.second(atUs), measure.isBytes() ? amount * run.shrink() : amount);
        }

        @Override
        public void timing(Timing timing, long atUs, long durationUs) {
            score.timing(timing, atUs, durationUs);
        }

        @Override
        public void event(String label, long fromUs, long untilUs) {
            evidence.event(label, fromUs, untilUs);
        }

        @Override
        public void notApplied(String text) {
            evidence.notApplied(text);
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                evidence.add(score);
                openRecorders.decrementAndGet();
            }
        }

        private static long content(int title, int segment) {
            return (long) title << Integer.SIZE | segment;
        }
    }
}
