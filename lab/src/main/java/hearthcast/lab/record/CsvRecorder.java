package hearthcast.lab.record;

import hearthcast.BadInput;
import hearthcast.core.viewer.Refusal;
import hearthcast.protocol.Scatter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Writes one thread's rows to {@code DIR/record/KIND-WRITER.csv}. */
public final class CsvRecorder implements Recorder {
    private static final int BUFFER_BYTES = 1 << 16;
    private static final int REMEMBERED_MANIFESTS = 1 << 18;
    private static final Measure[] MEASURES = Measure.values();

    private final String writer;
    private final RunFacts run;
    private final boolean durable;
    private final Map<RowKind, RowWriter> files = new EnumMap<>(RowKind.class);
    private final Tally measures = new Tally(MEASURES.length);
    private final long[] recentManifests = new long[REMEMBERED_MANIFESTS];
    private final Path folder;
    private boolean closed;

    private CsvRecorder(Path dir, String writer, RunFacts run, boolean durable) {
        this.folder = dir.resolve(RowKind.FOLDER);
        this.writer = writer;
        this.run = run;
        this.durable = durable;
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw new BadInput("cannot create the folder " + folder, e);
        }
        RunFile.write(folder, writer, run);
        if (!durable) {
            Arrays.stream(RowKind.values()).forEach(this::row);
        }
        mark("opened");
    }

    /** For a process that outlives the run. If it is not closed, the check finds the evidence cut short. */
    public static CsvRecorder buffered(Path dir, String writer, RunFacts run) {
        return new CsvRecorder(dir, writer, run, false);
    }

    /**
     * For a process that may be killed: each row is with the operating system before the call returns. A file is made
     * only for its first row, so one that a power cut leaves empty has lost something.
     */
    public static CsvRecorder durable(Path dir, String writer, RunFacts run) {
        return new CsvRecorder(dir, writer, run, true);
    }

    /** Leaves an empty file, which tells the check that rows of this kind are lost. */
    public static void markLost(Path dir, RowKind kind, String writer) throws IOException {
        Path folder = Files.createDirectories(dir.resolve(RowKind.FOLDER));
        Files.write(folder.resolve(RowKind.word(kind) + "-" + writer + ".csv"), new byte[0]);
    }

    /** Deletes the record of an earlier run in this folder. Refuses if a file is named like a record's, but is none. */
    public static void clear(Path dir) {
        Path folder = dir.resolve(RowKind.FOLDER);
        if (!Files.isDirectory(folder)) {
            return;
        }
        try {
            List<Path> record = new ArrayList<>();
            for (RowKind kind : RowKind.values()) {
                record.addAll(ours(folder, RowKind.word(kind) + "-*.csv", kind.opening()));
            }
            List<Path> runs = ours(folder, RunFile.GLOB, RunFile.OPENING);
            if (runs.isEmpty() && !record.isEmpty()) {
                throw notOurs(record.getFirst());
            }
            record.addAll(ours(folder, RecordContents.GLOB, RecordContents.OPENING));
            record.addAll(runs);
            for (Path file : record) {
                Files.delete(file);
            }
        } catch (IOException e) {
            throw new BadInput("cannot delete the earlier record in " + folder, e);
        }
    }

    /** A crash may have cut a file short, even within its opening. */
    private static List<Path> ours(Path folder, String glob, String opening) throws IOException {
        List<Path> found = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, glob)) {
            files.forEach(found::add);
        }
        for (Path file : found) {
            try (InputStream in = Files.newInputStream(file)) {
                if (!opening.startsWith(new String(in.readNBytes(opening.length()), StandardCharsets.UTF_8))) {
                    throw notOurs(file);
                }
            }
        }
        return found;
    }

    private static BadInput notOurs(Path file) {
        return new BadInput(file + " is named like part of a record, but no run wrote it; choose another --out");
    }

    @Override
    public void clock(String host, long errorUs) {
        row(RowKind.CLOCKS).text(host).number(errorUs).end();
    }

    @Override
    public void box(long box, int region, String boxClass) {
        if (run.samples(box)) {
            row(RowKind.BOXES)
                    .number(box)
                    .text(run.regions().get(region))
                    .text(boxClass)
                    .end();
        }
    }

    @Override
    public void home(long home, String nat, boolean ipv6) {
        if (run.samples(home)) {
            row(RowKind.HOMES).number(home).text(nat).number(ipv6 ? 1 : 0).end();
        }
    }

    @Override
    public void slots(long box, long atUs, int slots) {
        if (run.samples(box)) {
            row(RowKind.SLOTS).number(box).number(atUs).number(slots).end();
        }
    }

    @Override
    public void manifest(int title, int segment, int kbps, byte[] sha256) {
        long key = Scatter.mix(Ids.lease(title, kbps, segment)) + Arrays.hashCode(sha256);
        int place = (int) key & (REMEMBERED_MANIFESTS - 1);
        if (recentManifests[place] != key) {
            recentManifests[place] = key;
            row(RowKind.MANIFEST)
                    .number(title)
                    .number(segment)
                    .number(kbps)
                    .hex(sha256)
                    .end();
        }
    }

    @Override
    public void fault(int event, String node, long fromUs, long untilUs, FaultEffect effect) {
        row(RowKind.FAULTS)
                .number(event)
                .text(node)
                .number(fromUs)
                .number(untilUs)
                .word(effect)
                .end();
    }

    @Override
    public void ask(
            long request, long viewer, int region, int title, int segment, int kbps, long atUs, long deadlineUs) {
        RowWriter row = row(RowKind.ASKS)
                .number(request)
                .number(viewer)
                .text(run.regions().get(region));
        row.number(title)
                .number(segment)
                .number(kbps)
                .number(atUs)
                .number(deadlineUs)
                .end();
    }

    @Override
    public void played(long request, long atUs, int kbps, byte[] sha256) {
        RowWriter row = row(RowKind.ENDS).number(request).number(atUs);
        row.text("played").number(kbps).hex(sha256).text("").end();
    }

    @Override
    public void refused(long request, long atUs, Refusal reason) {
        RowWriter row = row(RowKind.ENDS).number(request).number(atUs);
        row.text("refused").number(0).text("").word(reason).end();
    }

    @Override
    public void lease(long box, long term, int number, long holder, long fromUs, long untilUs) {
        if (run.samples(box)) {
            RowWriter row = row(RowKind.LEASES).lease(box, term, number).number(box);
            row.number(holder).number(fromUs).number(untilUs).end();
        }
    }

    @Override
    public void spent(long box, long term, int number, long atUs) {
        if (run.samples(box)) {
            row(RowKind.SPENT).lease(box, term, number).number(atUs).end();
        }
    }

    @Override
    public void carried(long box, long term, int number, LeaseBytes count, long bytes, long atUs) {
        if (run.samples(box)) {
            RowWriter row = row(RowKind.CARRIED).lease(box, term, number).word(count);
            row.number(bytes * run.shrink()).number(atUs).end();
        }
    }

    @Override
    public void receipt(long box, long term, int number, long bytes, ReceiptState state, long atUs) {
        if (run.samples(box)) {
            RowWriter row = row(RowKind.RECEIPTS).lease(box, term, number).number(box);
            row.number(bytes * run.shrink()).word(state).number(atUs).end();
        }
    }

    @Override
    public void proof(long box, long term, int number, ProofStep step, long bytes, long atUs) {
        if (run.samples(box)) {
            RowWriter row = row(RowKind.PROOFS).lease(box, term, number).number(box);
            row.number(term).number(number).word(step);
            row.number(bytes * run.shrink()).number(atUs).end();
        }
    }

    @Override
    public void ledger(long box, long receipts, long bytes) {
        if (run.samples(box)) {
            row(RowKind.LEDGER)
                    .number(box)
                    .number(receipts)
                    .number(bytes * run.shrink())
                    .end();
        }
    }

    @Override
    public void egress(long atUs, long bytes) {
        row(RowKind.EGRESS).number(atUs).number(bytes * run.shrink()).end();
    }

    @Override
    public void count(Measure measure, int region, long atUs, long amount) {
        long unshrunk = measure.isBytes() ? amount * run.shrink() : amount;
        if (durable) {
            writeMeasure(region, Tally.second(atUs), measure.ordinal(), unshrunk);
        } else {
            measures.add(region, Tally.second(atUs), measure.ordinal(), unshrunk);
        }
    }

    @Override
    public void timing(Timing timing, long atUs, long durationUs) {
        row(RowKind.TIMINGS).word(timing).number(atUs).number(durationUs).end();
    }

    @Override
    public void event(String label, long fromUs, long untilUs) {
        row(RowKind.NOTES)
                .text("event")
                .number(fromUs)
                .number(untilUs)
                .text(label)
                .end();
    }

    @Override
    public void notApplied(String text) {
        row(RowKind.NOTES).text("not_applied").number(0).number(0).text(text).end();
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            measures.forEach(this::writeMeasure);
            files.values().forEach(RowWriter::flush);
            mark("closed");
            files.values().forEach(RowWriter::close);
        }
    }

    private void mark(String state) {
        if (!durable) {
            row(RowKind.WRITERS).text(writer).text(state).end();
        }
    }

    private void writeMeasure(int region, int second, int measure, long amount) {
        row(RowKind.MEASURES)
                .word(MEASURES[measure])
                .text(run.regions().get(region))
                .number(second)
                .number(amount)
                .end();
    }

    private RowWriter row(RowKind kind) {
        RowWriter file = files.get(kind);
        if (file == null) {
            Path path = folder.resolve(RowKind.word(kind) + "-" + writer + ".csv");
            file = new RowWriter(path, kind.columns(), durable || kind == RowKind.WRITERS ? 0 : BUFFER_BYTES);
            files.put(kind, file);
        }
        return file;
    }
}
