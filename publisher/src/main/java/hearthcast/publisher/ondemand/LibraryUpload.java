package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.ondemand.EditionUpload.Result;
import hearthcast.publisher.upload.Destination;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Publishes many titles. One that fails does not stop the others. */
public final class LibraryUpload {
    /** Titles are read and sent in groups of about so many segments, which bounds memory. */
    private static final int GROUP_SEGMENTS = 100_000;

    private final Destination destination;
    private final EditionUpload upload;
    private final Stamps stamps;
    private final BiConsumer<Result, List<String>> report;

    private final List<Result> results = new ArrayList<>();
    private final SequencedMap<String, Edition> group = new LinkedHashMap<>();
    private final Map<String, @Nullable String> groupStamps = new HashMap<>();
    private int groupSegments;

    /** {@code report} hears what became of each title, and its top manifests. */
    public LibraryUpload(
            Destination destination, EditionUpload upload, Stamps stamps, BiConsumer<Result, List<String>> report) {
        this.destination = destination;
        this.upload = upload;
        this.stamps = stamps;
        this.report = report;
    }

    public List<Result> run(Collection<String> names, Function<String, Edition> reader)
            throws IOException, InterruptedException {
        for (String name : names) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            try {
                add(name, reader.apply(name));
            } catch (BadInput | UncheckedIOException e) {
                finish(new Result(name, null, false, e), List.of());
            }
            if (groupSegments >= GROUP_SEGMENTS) {
                send();
            }
        }
        send();
        return results;
    }

    private void add(String name, Edition edition) throws IOException {
        String stamp = edition.stamp();
        Title current = destination.catalogue().current(name);
        if (current != null
                && stamps.vouchesFor(current, upload.withLinks(stamp, current.id()))
                && upload.isStored(edition, current.id())) {
            finish(new Result(name, current, true, null), edition.entries());
        } else {
            group.put(name, edition);
            groupStamps.put(name, stamp);
            groupSegments += edition.segments();
        }
    }

    private void send() throws IOException, InterruptedException {
        for (Result result : upload.publishAll(group)) {
            String stamp = groupStamps.remove(result.name());
            if (result.title() != null) {
                stamps.record(
                        result.title(), upload.withLinks(stamp, result.title().id()));
            }
            finish(result, Objects.requireNonNull(group.remove(result.name())).entries());
        }
        groupSegments = 0;
    }

    private void finish(Result result, List<String> entries) {
        results.add(result);
        report.accept(result, entries);
    }
}
