package hearthcast.lab.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.lab.record.CsvBlocks;
import hearthcast.lab.record.FaultEffect;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.ProofStep;
import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.Row;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.record.Tally;
import hearthcast.lab.record.Timing;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Score;
import hearthcast.protocol.Scatter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Feeds a record's files to the rules, on all cores, and reports rows that refer to rows that are not there. Kinds are
 * read in the order of {@link RowKind}, in which each refers only to earlier ones. Columns are numbered as in its header.
 */
final class RecordReader {
    /** Bounds on times and sizes that keep every sum from overflowing. */
    private static final long FAR_US = RequestRule.NEVER;

    private static final long MAX_BYTES = 1L << 50;
    private static final long MAX_CLOCK_ERROR_US = 3_600_000_000L;

    private static final byte[][] OUTCOMES = {"played".getBytes(UTF_8), "refused".getBytes(UTF_8)};
    private static final ReceiptState[] STATES = ReceiptState.values();
    private static final Timing[] TIMINGS = Timing.values();
    private static final Measure[] MEASURES = Measure.values();
    private static final FaultEffect[] EFFECTS = FaultEffect.values();
    private static final byte[][] EFFECT_WORDS = RowKind.words(EFFECTS);
    private static final byte[][] STATE_WORDS = RowKind.words(STATES);
    private static final byte[][] TIMING_WORDS = RowKind.words(TIMINGS);
    private static final byte[][] MEASURE_WORDS = RowKind.words(MEASURES);
    private static final ProofStep[] STEPS = ProofStep.values();
    private static final byte[][] STEP_WORDS = RowKind.words(STEPS);
    private static final long LISTED = 1;
    /** Earlier releases' records lack them. */
    private static final Set<String> OPTIONAL_COLUMNS = Set.of("holder", "effect");

    final Evidence evidence;

    private final Findings findings;
    private final Names requests = new Names();
    private final Names boxes = new Names();

    /** Each with its box as the note. */
    private final Names leases = new Names();

    private final Striped<Long2LongHashMap> manifest = new Striped<>(() -> new Long2LongHashMap(0));
    private final Map<String, Boolean> writersClosed = new ConcurrentHashMap<>();
    private final Set<Path> egressFolders = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean clockStated = new AtomicBoolean();

    private final Map<Long, Integer> topKbpsByTitle = new ConcurrentHashMap<>();
    private final int topKbps;
    private final boolean own;

    /** @param own whether Hearthcast wrote the record */
    RecordReader(RunFacts run, boolean own) {
        this.own = own;
        topKbps = run.topKbps();
        evidence = new Evidence(run, new Naming(requests::text, boxes::text, leases::text), own);
        findings = evidence.findings;
    }

    void read(RowKind kind, List<Path> paths) {
        record Block(Path path, CsvBlocks file, int index) {}
        List<Block> blocks = new ArrayList<>();
        for (Path path : paths) {
            CsvBlocks file = CsvBlocks.salvage(
                    path, kind.columns(), OPTIONAL_COLUMNS, own, () -> evidence.cutShort(path, restingOn(kind)));
            if (file != null) {
                IntStream.range(0, file.blocks()).forEach(index -> blocks.add(new Block(path, file, index)));
            }
        }
        blocks.parallelStream().forEach(block -> {
            Worker worker = new Worker();
            block.file().forEachRow(block.index(), worker.reader(kind));
            evidence.add(worker.score);
            if (kind == RowKind.EGRESS) {
                egressFolders.add(block.path().getParent());
            }
        });
    }

    /** The promises that cannot be shown without all the rows of this kind. */
    static List<Promise> restingOn(RowKind kind) {
        return switch (kind) {
            case MANIFEST -> List.of(Promise.VERIFIED);
            case ASKS, ENDS -> List.of(Promise.VERIFIED, Promise.DEADLINE);
            case CLOCKS, BOXES, SLOTS, LEASES -> List.of(Promise.SLOTS);
            case RECEIPTS, PROOFS, LEDGER -> List.of(Promise.CREDIT);
            case EGRESS -> List.of(Promise.CAP);
            case WRITERS -> List.of(Promise.values());
            case HOMES, FAULTS, SPENT, CARRIED, MEASURES, TIMINGS, NOTES -> List.of();
        };
    }

    boolean hasSeveralOrigins() {
        return egressFolders.size() > 1;
    }

    boolean hasClock() {
        return clockStated.get();
    }

    List<String> unclosedWriters() {
        return writersClosed.entrySet().stream()
                .filter(writer -> !writer.getValue())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Reads one block. */
    private final class Worker implements RequestRule.Manifest {
        private final Score score = evidence.newScore();
        private final Long2LongHashMap regionByDigest = new Long2LongHashMap(-1);

        Consumer<Row> reader(RowKind kind) {
            return switch (kind) {
                case CLOCKS -> this::clock;
                case BOXES -> this::box;
                case SLOTS -> row -> evidence.slots(listedBox(row, 0, Promise.SLOTS), time(row, 1), amount(row, 2));
                case HOMES, CARRIED -> _ -> {};
                case MANIFEST -> this::manifest;
                case FAULTS -> this::fault;
                case ASKS -> this::ask;
                case ENDS -> this::end;
                case LEASES -> this::lease;
                case SPENT -> this::spent;
                case RECEIPTS -> this::receipt;
                case PROOFS -> this::proof;
                case LEDGER -> row -> evidence.balance(boxes.add(row, 0), amount(row, 1), amount(row, 2));
                case EGRESS -> row -> evidence.egress(time(row, 0), amount(row, 1), score);
                case WRITERS ->
                    row -> writersClosed.merge(row.text(0), row.text(1).equals("closed"), Boolean::logicalOr);
                case MEASURES -> this::measure;
                case TIMINGS -> row -> score.timing(TIMINGS[row.oneOf(0, TIMING_WORDS)], time(row, 1), time(row, 2));
                case NOTES -> this::note;
            };
        }

        @Override
        public long digest(long content, int kbps) {
            return manifest.of(content).get(content + kbps);
        }

        private void clock(Row row) {
            evidence.clock(row.integer(1, 0, MAX_CLOCK_ERROR_US));
            clockStated.set(true);
        }

        private void box(Row row) {
            if (boxes.find(row, 0) == Names.NONE) {
                evidence.box();
                boxes.add(row, 0, LISTED);
            }
        }

        private void manifest(Row row) {
            if (row.isEmpty(3)) {
                throw row.bad(3, "empty");
            }
            if (topKbps == 0) {
                topKbpsByTitle.merge(id(row, 0), kbps(row, 2), Math::max);
            }
            long content = content(row, 0, 1);
            long digest = hash(row, 3);
            Long2LongHashMap hashes = manifest.of(content);
            long earlier;
            synchronized (hashes) {
                earlier = hashes.put(content + kbps(row, 2), digest);
            }
            if (earlier != 0 && earlier != digest) {
                findings.add(
                        Promise.VERIFIED,
                        Findings.WHOLE_RUN,
                        () -> "the manifest has two hashes for title %s, segment %s at %s kbps"
                                .formatted(row.text(0), row.text(1), row.text(2)));
            }
        }

        /** A fault on a box excuses no viewer, even one with the same id. */
        private void fault(Row row) {
            long untilUs = row.isEmpty(3) ? FAR_US : time(row, 3);
            FaultEffect effect = row.has(4) ? EFFECTS[row.oneOf(4, EFFECT_WORDS)] : FaultEffect.OTHER;
            if (effect == FaultEffect.FROZEN) {
                evidence.frozen(id(row, 1), time(row, 2), untilUs);
            }
            long box = boxes.find(row, 1);
            if (box == Names.NONE) {
                evidence.viewerDown(
                        id(row, 1), new RequestRule.Outage(time(row, 2), untilUs, effect == FaultEffect.FROZEN));
            } else if (effect == FaultEffect.OLD_DISK) {
                evidence.diskLost(box, time(row, 2), untilUs);
            }
        }

        private void ask(Row row) {
            int top = topKbps > 0 ? topKbps : topKbpsByTitle.getOrDefault(id(row, 3), 0);
            RequestRule.Ask ask = new RequestRule.Ask(
                    id(row, 1),
                    region(row, 2),
                    content(row, 3, 4),
                    Math.max(top, kbps(row, 5)),
                    time(row, 6),
                    time(row, 7));
            evidence.ask(requests.add(row, 0), ask, score);
        }

        private void end(Row row) {
            if (row.oneOf(2, OUTCOMES) == 0) {
                evidence.played(requests.add(row, 0), time(row, 1), kbps(row, 3), hash(row, 4), this, score);
            } else {
                evidence.refused(requests.add(row, 0), time(row, 1), row.text(5), score);
            }
        }

        private void lease(Row row) {
            long box = listedBox(row, 1, Promise.SLOTS);
            long lease = leases.add(row, 0, box);
            if (leases.note(lease) != box) {
                findings.add(Promise.SLOTS, time(row, 3), () -> "lease " + row.text(0) + " is on two boxes");
            }
            evidence.lease(lease, box, row.has(2) ? id(row, 2) : 0, time(row, 3), time(row, 4));
        }

        private void spent(Row row) {
            long lease = leases.add(row, 0);
            long box = leases.note(lease);
            if (box == Names.NONE) {
                unheld(row, time(row, 1), "was spent");
            } else {
                evidence.spent(lease, box, time(row, 1));
            }
        }

        private void receipt(Row row) {
            long lease = leases.add(row, 0);
            long leasedBox = leases.note(lease);
            long box = listedBox(row, 1, Promise.CREDIT);
            ReceiptState state = STATES[row.oneOf(3, STATE_WORDS)];
            // A box may make up a receipt. Only one that the ledger honours shows a lease to be missing or misplaced.
            if (state == ReceiptState.ACKED && leasedBox == Names.NONE) {
                unheld(row, time(row, 4), "was credited");
            } else if (state == ReceiptState.ACKED && leasedBox != box) {
                findings.add(
                        Promise.CREDIT,
                        time(row, 4),
                        () -> "box %s was credited for lease %s, which was on box %s"
                                .formatted(row.text(1), row.text(0), boxes.text(leasedBox)));
            }
            evidence.receipt(lease, box, amount(row, 2), state, time(row, 4));
        }

        private void proof(Row row) {
            evidence.proof(new GrantRule.Step(
                    leases.add(row, 0),
                    listedBox(row, 1, Promise.CREDIT),
                    id(row, 2),
                    (int) row.integer(3, 0, Integer.MAX_VALUE),
                    STEPS[row.oneOf(4, STEP_WORDS)],
                    amount(row, 5),
                    time(row, 6)));
        }

        private void measure(Row row) {
            int second = (int) row.integer(2, 0, Tally.MAX_SECONDS - 1);
            score.count(MEASURES[row.oneOf(0, MEASURE_WORDS)], region(row, 1), second, row.integer(3));
        }

        private void note(Row row) {
            switch (row.text(0)) {
                case "event" -> evidence.event(row.text(3), row.integer(1), row.integer(2));
                case "not_applied" -> evidence.notApplied(row.text(3));
                default -> throw row.bad(0, "unknown");
            }
        }

        private void unheld(Row row, long atUs, String what) {
            findings.add(
                    Promise.SLOTS,
                    atUs,
                    () -> "evidence is missing: lease " + row.text(0) + " " + what + ", but no holder recorded it");
        }

        private long listedBox(Row row, int column, Promise promise) {
            long box = boxes.add(row, column);
            if (boxes.note(box) != LISTED) {
                findings.unproven(promise, "box " + row.text(column) + " is not among the boxes");
            }
            return box;
        }

        private int region(Row row, int column) {
            long digest = id(row, column);
            if (!regionByDigest.containsKey(digest)) {
                regionByDigest.put(digest, evidence.regions.index(row.text(column)));
            }
            return (int) regionByDigest.get(digest);
        }
    }

    private static long content(Row row, int title, int segment) {
        return Scatter.mix(Scatter.mix(id(row, title)) + id(row, segment));
    }

    private static long id(Row row, int column) {
        return Digest.of(row.bytes(), row.start(column), row.end(column));
    }

    private static long hash(Row row, int column) {
        return Digest.ofHex(row.bytes(), row.start(column), row.end(column));
    }

    private static long time(Row row, int column) {
        return Math.clamp(row.integer(column), -FAR_US, FAR_US);
    }

    private static long amount(Row row, int column) {
        return row.integer(column, 0, MAX_BYTES);
    }

    private static int kbps(Row row, int column) {
        return (int) row.integer(column, 0, Integer.MAX_VALUE);
    }
}
