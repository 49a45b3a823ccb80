package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** What control replicates. Any thread may read its {@link #view}. */
final class ControlState implements StateMachine {
    private static final String STARTING = "control is still starting";
    private static final int REMEMBERED_OUTCOMES = 4_096;

    /**
     * Ids given out after a backup are still in use, by homes and by bytes on origins and boxes. So a restored state skips
     * this many, and more for the backup's age. That keeps two restores of one backup apart only while ids are given out
     * more slowly than they are skipped.
     */
    private static final long SKIPPED_SERIALS = 1L << 28;

    private static final long SKIPPED_SERIALS_PER_S = 512;
    private static final long SKIPPED_TITLES = 1L << 16;
    private static final long SECONDS_PER_SKIPPED_TITLE = 60;

    /** Catching up skips so many versions, so that no server which was not heard has the same one with other content. */
    private static final long SKIPPED_VERSIONS = 1L << 20;

    /** The state that goes into the directory. */
    record View(long version, ServerSettings settings, Map<Integer, CatalogPage> pages) {}

    /** @param backedUpMs when a backup was taken, until a leader has resumed from it; otherwise 0 */
    record Image(
            int format,
            View view,
            int nextTitle,
            long nextSerial,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, byte[]> enrolled,
            List<Outcome> outcomes,
            long backedUpMs) {
        Image with(View changed, int titleId) {
            return new Image(format, changed, titleId, nextSerial, enrolled, outcomes, backedUpMs);
        }
    }

    private final SequencedMap<Long, Outcome> outcomes = new LinkedHashMap<>();
    private final Runnable onChange;
    private volatile @Nullable View view;
    private CatalogRules titles = new CatalogRules(Map.of(), 0);
    private Enrolled enrolled = new Enrolled();
    private volatile @Nullable Image backup;

    ControlState(Runnable onChange) {
        this.onChange = onChange;
    }

    /** It has no view until its first {@link Command.TakeIn}, which brings the time. */
    static ControlState fromBackup(Image backup) {
        ControlState state = new ControlState(() -> {});
        state.backup = backup;
        return state;
    }

    /** Call on the apply thread, once there is a view. */
    Image toBackup(long nowMs) {
        return image(Objects.requireNonNull(view), List.of(), nowMs);
    }

    /** The backup's directory, until control has resumed from it. */
    @Nullable
    View restored() {
        Image image = backup;
        return image == null ? null : image.view;
    }

    /** Call on the apply thread. */
    boolean mayHaveEnrolled(long home) {
        return enrolled.mayInclude(home);
    }

    /** Null until the cluster has been founded. */
    @Nullable
    View view() {
        return view;
    }

    @Override
    public byte[] apply(ByteBuffer command) {
        byte[] json = new byte[command.remaining()];
        command.get(json);
        ControlEntry entry = Json.MAPPER.readValue(json, ControlEntry.class);
        if (entry.format() != ControlEntry.FORMAT) {
            throw new IllegalStateException("control's log has format " + entry.format() + ": upgrade this replica");
        }
        Outcome outcome = outcomes.get(entry.request());
        if (outcome == null) {
            outcome = decide(entry);
            remember(outcome);
        }
        return Json.MAPPER.writeValueAsBytes(outcome);
    }

    @Override
    public Snapshot capture() {
        View now = view;
        Image image = now == null ? backup : image(now, List.copyOf(outcomes.values()), 0);
        if (image == null) {
            return _ -> {};
        }
        return out -> out.write(Json.MAPPER.writeValueAsBytes(image));
    }

    @Override
    public void restore(InputStream in) throws IOException {
        byte[] json = in.readAllBytes();
        outcomes.clear();
        titles = new CatalogRules(Map.of(), 0);
        enrolled = new Enrolled();
        backup = null;
        if (json.length == 0) {
            view = null;
            return;
        }
        Image image;
        try {
            image = Json.MAPPER.readValue(json, Image.class);
        } catch (JacksonException e) {
            throw new IOException("control's snapshot cannot be read", e);
        }
        if (image.format != ControlEntry.FORMAT) {
            throw new IOException("control's snapshot has format " + image.format + ": upgrade this replica");
        }
        if (image.backedUpMs != 0) {
            view = null;
            backup = image;
            return;
        }
        image.outcomes.forEach(this::remember);
        titles = new CatalogRules(image.view.pages, image.nextTitle);
        enrolled = new Enrolled(image.nextSerial, image.enrolled);
        view = image.view;
        onChange.run();
    }

    private Image image(View now, List<Outcome> remembered, long backedUpMs) {
        return new Image(
                ControlEntry.FORMAT,
                now,
                titles.nextId(),
                enrolled.nextSerial(),
                enrolled.marks(),
                remembered,
                backedUpMs);
    }

    /** Versions follow the calendar as well as rising by themselves, so that they stay apart if control is set back. */
    private Outcome decide(ControlEntry entry) {
        Image restored = backup;
        if (restored != null) {
            return decideRestored(restored, entry);
        }
        View old = view;
        long oldVersion = old == null ? 0 : old.version;
        long version = Math.max(oldVersion + 1, entry.atMs());
        try {
            ServerSettings settings = old == null ? found(entry.command(), version) : old.settings;
            long value = 0;
            switch (entry.command()) {
                case Command.Found _, Command.Barrier _ -> {}
                case Command.TakeIn(long seen, ServerSettings theirs) -> {
                    version = Math.max(version, seen + SKIPPED_VERSIONS);
                    settings = Gaps.merged(settings, theirs, seen, version);
                    old = null;
                }
                case Command.CatchUp(long seen, ServerSettings theirs) -> {
                    if (seen > oldVersion) {
                        version = Math.max(version, seen + SKIPPED_VERSIONS);
                        settings = settings.with(settings.keys().mergedWith(theirs.keys()));
                        old = null;
                    }
                }
                case Command.Enrol(String region) -> value = enrol(settings.spec(), region);
                case Command.OfCatalog command -> value = titles.apply(command, entry.atMs());
                case Command.OfSettings command ->
                    settings = Gaps.noted(settings, SettingsRules.apply(settings, command, version));
            }
            if (new View(oldVersion, settings, titles.pages()).equals(old)) {
                return new Outcome(entry.request(), oldVersion, value, "");
            }
            view = new View(version, settings, titles.pages());
            onChange.run();
            return new Outcome(entry.request(), version, value, "");
        } catch (BadInput refusal) {
            return new Outcome(entry.request(), oldVersion, 0, String.valueOf(refusal.getMessage()));
        }
    }

    /** The servers' settings replace the backup's. The catalogue goes back, but cannot bring back what was deleted. */
    private Outcome decideRestored(Image image, ControlEntry entry) {
        View was = image.view;
        switch (entry.command()) {
            case Command.Found _ -> {
                return resume(image, entry, Math.max(was.version + 1, entry.atMs()), was.settings);
            }
            case Command.TakeIn(long seen, ServerSettings theirs) -> {
                long version = Math.max(Math.max(was.version, seen) + SKIPPED_VERSIONS, entry.atMs());
                return resume(image, entry, version, Gaps.opened(theirs, seen, version));
            }
            case Command.CatchUp(long seen, ServerSettings theirs) -> {
                View next = new View(Math.max(was.version, seen + SKIPPED_VERSIONS), theirs, was.pages);
                backup = image.with(next, image.nextTitle);
            }
            case Command.OfCatalog command
            when command instanceof Command.OfRecall -> {
                CatalogRules known = new CatalogRules(was.pages, image.nextTitle);
                known.apply(command, entry.atMs());
                backup = image.with(new View(was.version, was.settings, known.pages()), known.nextId());
            }
            default -> {
                return new Outcome(entry.request(), 0, 0, STARTING);
            }
        }
        return new Outcome(entry.request(), 0, 0, "");
    }

    private Outcome resume(Image image, ControlEntry entry, long version, ServerSettings settings) {
        long ageS = Math.max(0, entry.atMs() - image.backedUpMs) / 1_000;
        long nextTitle = image.nextTitle + SKIPPED_TITLES + ageS / SECONDS_PER_SKIPPED_TITLE;
        titles = new CatalogRules(image.view.pages, (int) Math.min(nextTitle, SegmentKey.MAX_TITLES));
        enrolled = new Enrolled(image.nextSerial + SKIPPED_SERIALS + ageS * SKIPPED_SERIALS_PER_S, image.enrolled);
        view = new View(version, settings, titles.pages());
        backup = null;
        onChange.run();
        return new Outcome(entry.request(), version, 0, "");
    }

    private static ServerSettings found(Command command, long version) {
        if (command instanceof Command.Found found) {
            return SettingsRules.found(found, version);
        }
        throw new BadInput(STARTING);
    }

    private long enrol(ClusterSpec spec, String region) {
        return enrolled.add(spec.ledgerGroups(), region.isEmpty() ? 0 : spec.regionIndex(region));
    }

    private void remember(Outcome outcome) {
        if (outcome.request() != ControlEntry.REPEATABLE) {
            outcomes.put(outcome.request(), outcome);
        }
        if (outcomes.size() > REMEMBERED_OUTCOMES) {
            outcomes.pollFirstEntry();
        }
    }
}
