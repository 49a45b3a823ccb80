package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Gap;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.raft.StateMachine;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** What control replicates. Any thread may read its {@link #view}. */
final class ControlState implements StateMachine {
    private static final int IMAGE_FORMAT = 1;
    private static final String STARTING = "control is still starting";
    private static final int REMEMBERED_OUTCOMES = 4_096;

    /** Catching up skips so many versions, so that no server which was not heard has the same one with other content. */
    static final long SKIPPED_VERSIONS = 1L << 20;

    /** The state that goes into the directory. */
    record View(long version, ServerSettings settings, Map<Integer, CatalogPage> pages) {}

    /** @param backedUpMs when a backup was taken or changes were lost, until a leader has resumed from it; otherwise 0 */
    record Image(
            int format,
            View view,
            int nextTitle,
            long nextSerial,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, byte[]> enrolled,
            List<Outcome> outcomes,
            long backedUpMs,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Losses> losses) {
        Image with(View changed, int titleId) {
            return new Image(format, changed, titleId, nextSerial, enrolled, outcomes, backedUpMs, losses);
        }

        Image with(List<Outcome> remembered, Losses known) {
            return new Image(
                    format,
                    view,
                    nextTitle,
                    nextSerial,
                    enrolled,
                    remembered,
                    backedUpMs,
                    Optional.of(known).filter(some -> !some.equals(Losses.NONE)));
        }
    }

    private final SequencedMap<Long, Outcome> outcomes = new LinkedHashMap<>();
    private final Runnable onChange;
    private volatile @Nullable View view;
    private CatalogRules titles = new CatalogRules(Map.of(), 0);
    private Enrolled enrolled = new Enrolled();
    private volatile @Nullable Image backup;
    private volatile Losses losses = Losses.NONE;

    ControlState(Runnable onChange) {
        this.onChange = onChange;
    }

    /** It has no view until a {@link Command.Resume}. */
    static ControlState fromBackup(Image backup) {
        ControlState state = new ControlState(() -> {});
        state.backup = backup;
        state.losses = backup.losses.orElse(Losses.NONE).setBack(0, backup.nextTitle, false);
        return state;
    }

    /** Call on the apply thread, once there is a view. */
    Image toBackup(long nowMs) {
        return image(Objects.requireNonNull(view), nowMs).with(List.of(), losses.setBack(0, 0, false));
    }

    /** What a backup or {@code recover} has left, until control has resumed from it. */
    @Nullable
    Image restored() {
        return backup;
    }

    Losses losses() {
        return losses;
    }

    /** Call on the apply thread. */
    int nextTitle() {
        return titles.nextId();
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
        return Json.MAPPER.writeValueAsBytes(apply(entry, true));
    }

    /** @param isGuarded false for an entry that has taken effect before, whether or not {@link Preconditions} hold now */
    Outcome apply(ControlEntry entry, boolean isGuarded) {
        Outcome outcome = outcomes.get(entry.request());
        if (outcome == null) {
            outcome = decide(entry, isGuarded);
            remember(outcome);
        }
        return outcome;
    }

    @Override
    public Snapshot capture() {
        Image image = image();
        return image == null ? _ -> {} : out -> out.write(Json.MAPPER.writeValueAsBytes(image));
    }

    /** The whole state, or null before the cluster is founded. Call on the apply thread. */
    @Nullable
    Image image() {
        View now = view;
        Image bare = now == null ? backup : image(now, 0);
        return bare == null ? null : bare.with(List.copyOf(outcomes.values()), losses);
    }

    @Override
    public void restore(InputStream in) throws IOException {
        byte[] json = in.readAllBytes();
        outcomes.clear();
        titles = new CatalogRules(Map.of(), 0);
        enrolled = new Enrolled();
        view = null;
        backup = null;
        losses = Losses.NONE;
        if (json.length == 0) {
            return;
        }
        Image image;
        try {
            image = Json.MAPPER.readValue(json, Image.class);
        } catch (JacksonException e) {
            throw new IOException("control's snapshot cannot be read", e);
        }
        if (image.format != IMAGE_FORMAT) {
            throw new IOException("control's snapshot has format " + image.format + ": upgrade this replica");
        }
        restore(image);
    }

    void restore(Image image) {
        image.outcomes.forEach(this::remember);
        losses = image.losses.orElse(Losses.NONE);
        if (image.backedUpMs != 0) {
            backup = image;
            return;
        }
        titles = new CatalogRules(image.view.pages, image.nextTitle);
        enrolled = new Enrolled(image.nextSerial, image.enrolled);
        view = image.view;
        backup = null;
        onChange.run();
    }

    private Image image(View now, long backedUpMs) {
        return new Image(
                IMAGE_FORMAT,
                now,
                titles.nextId(),
                enrolled.nextSerial(),
                enrolled.marks(),
                List.of(),
                backedUpMs,
                Optional.empty());
    }

    /** Versions follow the calendar as well as rising by themselves, so that they stay apart if control is set back. */
    private Outcome decide(ControlEntry entry, boolean isGuarded) {
        if (entry.command() instanceof Command.SetBack(long recoveries)) {
            setBack(recoveries, entry.atMs());
            return new Outcome(entry.request(), 0, 0, "");
        }
        Image restored = backup;
        if (restored != null) {
            return decideRestored(restored, entry);
        }
        View old = view;
        long oldVersion = old == null ? 0 : old.version;
        long version = Math.max(oldVersion + 1, entry.atMs());
        try {
            ServerSettings settings = old == null ? found(entry.command(), version) : old.settings;
            if (isGuarded) {
                new Preconditions(settings, titles, enrolled, losses).check(entry.command(), version);
            }
            AdmissionKeys keysBefore = settings.keys();
            long value = 0;
            switch (entry.command()) {
                case Command.Found _,
                        Command.Barrier _,
                        Command.Gone _,
                        Command.SetBack _,
                        Command.Resume _,
                        Command.Note _ -> {}
                case Command.Heard(List<Server> servers) ->
                    losses = losses.withUnheard(losses.unheard().stream()
                            .filter(server -> !servers.contains(server))
                            .toList());
                case Command.Refresh theirs -> titles.apply(losses.sparing(theirs), entry.atMs());
                case Command.TakeListing theirs -> titles.apply(losses.sparing(theirs, titles::isListed), entry.atMs());
                case Command.TakeIn(long seen, ServerSettings theirs) -> {
                    version = Math.max(version, seen + SKIPPED_VERSIONS);
                    ServerSettings spared = losses.sparing(theirs, settings);
                    settings = Gaps.merged(settings, spared, seen, version);
                    old = null;
                }
                case Command.TakeInAwaited(long seen, ServerSettings theirs) -> {
                    version = Math.max(version, seen + SKIPPED_VERSIONS);
                    ServerSettings merged = Gaps.merged(settings, losses.sparing(theirs, settings), seen, version);
                    settings = losses.itemised(
                            merged.with(merged.keys().stillRetiring(settings.keys())), theirs, settings);
                    old = null;
                }
                case Command.CatchUp(long seen, ServerSettings theirs) -> {
                    if (seen > oldVersion) {
                        version = Math.max(version, seen + SKIPPED_VERSIONS);
                        settings = settings.with(settings.keys().mergedWith(theirs.keys()));
                        old = null;
                    }
                }
                case Command.EnrolAll all -> value = enrolled.addAll(all, settings);
                case Command.Enrol(String region) -> value = enrol(settings.spec(), region);
                case Command.OfCatalog command -> value = titles.apply(command, entry.atMs());
                case Command.OfSettings command ->
                    settings = Gaps.noted(
                            settings,
                            Gaps.settlingCap(settings, SettingsRules.apply(settings, command, version), command),
                            losses.unheard().isEmpty() ? Set.of() : Gaps.setBy(command));
            }
            losses = losses.noting(entry.command(), settings, version).notingToken(keysBefore, settings.keys());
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

    /** The count rises last, so that no thread sees it beside a view that is still in force. */
    private void setBack(long recoveries, long nowMs) {
        if (recoveries <= losses.recoveries()) {
            return;
        }
        View now = view;
        if (now != null) {
            backup = image(now, Math.max(1, nowMs));
            view = null;
        }
        losses = now == null
                ? losses.setBack(recoveries, losses.nextTitle(), losses.keptLog())
                : losses.setBack(recoveries, titles.nextId(), true);
    }

    /** The servers' settings replace the backup's. The catalogue goes back, but cannot bring back what was deleted. */
    private Outcome decideRestored(Image image, ControlEntry entry) {
        View was = image.view;
        switch (entry.command()) {
            case Command.Resume at -> {
                losses = losses.withUnheard(at.unheard());
                int nextTitle = Math.max(image.nextTitle, at.nextTitle());
                Gap gap = new Gap(
                        at.version(), at.heard(), at.changed(), nextTitle, at.nextSerial(), at.blind(), at.statedCap());
                titles = new CatalogRules(was.pages, nextTitle);
                enrolled = new Enrolled(at.nextSerial(), image.enrolled);
                view = new View(
                        at.version(),
                        Gaps.opened(at.settings().resumedWithout(at.unheard(), at.version()), gap),
                        was.pages);
                backup = null;
                onChange.run();
                return new Outcome(entry.request(), at.version(), 0, "");
            }
            case Command.Note(long version, List<String> changed) -> losses = losses.noting(changed, version);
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
