package hearthcast.lab.check;

import hearthcast.BadInput;
import hearthcast.lab.record.RecordContents;
import hearthcast.lab.record.RowKind;
import hearthcast.lab.record.RunFacts;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.lab.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/** Checks a record on disk. A promise whose evidence is missing or cut short counts as broken. */
public final class Checker {
    /** What a host needs in order to check its own requests. */
    private static final Set<RowKind> LOCAL =
            EnumSet.of(RowKind.BOXES, RowKind.MANIFEST, RowKind.FAULTS, RowKind.ASKS, RowKind.ENDS, RowKind.TIMINGS);

    /** What a host's summary stands in for. */
    private static final Set<RowKind> SUMMARISED =
            EnumSet.of(RowKind.MANIFEST, RowKind.ASKS, RowKind.ENDS, RowKind.TIMINGS);

    /** A clock's absence has a message of its own. */
    private static final Set<RowKind> OPTIONAL = EnumSet.of(RowKind.CLOCKS, RowKind.PROOFS, RowKind.WRITERS);

    private Checker() {}

    /** Each folder is one host's, and holds a folder named {@code record}. */
    public static Report check(List<Path> dirs) {
        return check(dirs, UnaryOperator.identity());
    }

    /** The caller may amend what the folders say about the run. */
    public static Report check(List<Path> dirs, UnaryOperator<RunFacts> amend) {
        RecordFolders folders = new RecordFolders(dirs);
        RecordReader reader = new RecordReader(amend.apply(folders.run()), folders.isOwn());
        Findings findings = reader.evidence.findings;
        List<Path> summaries = folders.files(HostSummary.FILE);
        summaries.forEach(file -> {
            if (RecordFolders.isCutShort(file)) {
                reader.evidence.cutShort(file, RecordReader.restingOn(RowKind.ASKS));
            } else {
                reader.evidence.add(HostSummary.read(file));
            }
        });
        for (RowKind kind : RowKind.values()) {
            List<Path> files = folders.files(kind);
            reader.read(kind, files);
            if (files.isEmpty() && !OPTIONAL.contains(kind) && (summaries.isEmpty() || !SUMMARISED.contains(kind))) {
                RecordReader.restingOn(kind)
                        .forEach(promise -> findings.unproven(promise, "no " + RowKind.word(kind) + "-*.csv"));
            }
        }
        if (!reader.hasClock()) {
            findings.unproven(Promise.SLOTS, "no host states its clock error");
        }
        for (String writer : reader.unclosedWriters()) {
            Arrays.stream(Promise.values())
                    .forEach(promise -> findings.unproven(promise, "writer " + writer + " stopped before the end"));
        }
        if (folders.isListed()) {
            requireWhole(folders, reader.evidence);
        }
        return reader.evidence.finish(reader.hasSeveralOrigins());
    }

    /** Finds the rows, files and hosts whose loss leaves the rest well formed. */
    private static void requireWhole(RecordFolders folders, Evidence evidence) {
        Set<Integer> present = new HashSet<>();
        int hosts = 1;
        int hostsWithoutHomes = 0;
        for (Path list : folders.files(RecordContents.GLOB)) {
            if (RecordFolders.isCutShort(list)) {
                continue;
            }
            RecordContents contents = RecordContents.read(list);
            present.add(contents.host());
            hosts = contents.hosts();
            hostsWithoutHomes = contents.hostsWithoutHomes();
            contents.shortenedBeside(list)
                    .forEach(file -> Arrays.stream(RowKind.values())
                            .filter(kind -> kind.isIn(file))
                            .forEach(kind -> evidence.cutShort(file, RecordReader.restingOn(kind))));
        }
        for (int host = 0; host < hosts; host++) {
            if (!present.contains(host)) {
                for (Promise promise : host < hostsWithoutHomes ? List.of(Promise.CAP) : List.of(Promise.values())) {
                    evidence.findings.unproven(
                            promise,
                            "host " + host + " is left out, or did not finish: it has no " + RecordContents.GLOB);
                }
            }
        }
    }

    /**
     * For a record too large to collect: checks this host's requests in full, and puts a small summary in place of
     * their rows. Call it once, after the host's recorders have closed.
     */
    public static void condense(Path dir) {
        RecordFolders folders = new RecordFolders(List.of(dir));
        Path summary = dir.resolve(RowKind.FOLDER).resolve(HostSummary.FILE);
        if (Files.exists(summary)) {
            throw new BadInput(dir + ": its requests have been checked and summarised already");
        }
        RecordReader reader = new RecordReader(folders.run(), folders.isOwn());
        LOCAL.forEach(kind -> reader.read(kind, folders.files(kind)));
        reader.evidence.summarise().write(summary);
        for (Path file : SUMMARISED.stream()
                .flatMap(kind -> folders.files(kind).stream())
                .toList()) {
            try {
                Files.delete(file);
            } catch (IOException e) {
                throw new BadInput("cannot delete " + file, e);
            }
        }
    }
}
