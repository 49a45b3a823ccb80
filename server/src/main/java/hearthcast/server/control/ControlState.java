package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.DirectoryStamps;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.directory.Suspensions;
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
    /** Of a state whose log has the newest {@link ControlEntry#FORMAT}. */
    static final int IMAGE_FORMAT = 3;

    /** Of an earlier one with {@link DirectoryStamps}, which 0.6.0 would drop. */
    private static final int STAMPED_IMAGE_FORMAT = 2;

    private static final int UNSTAMPED_IMAGE_FORMAT = 1;
    static final String STARTING = "control is still starting";
    private static final int REMEMBERED_OUTCOMES = 4_096;

    /** Catching up skips so many versions, so that no server which was not heard has the same one with other content. */
    static final long SKIPPED_VERSIONS = 1L << 20;

    /** The state that goes into the directory. */
    record View(long version, ServerSettings settings, Map<Integer, CatalogPage> pages) {}

    /**
     * @param backedUpMs when a backup was taken or changes were lost, until a leader has resumed from it; otherwise 0
     * @param lastStamp not in the directory, whose settings would then change with every title
     */
    record Image(
            int format,
            View view,
            int nextTitle,
            long nextSerial,
            @JsonSetter(nulls = Nulls.AS_EMPTY) Map<Long, byte[]> enrolled,
            List<Outcome> outcomes,
            long backedUpMs,

            @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Optional<Losses> losses,

            @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
            long lastStamp,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
            Map<String, byte[]> ispPieces) {
        Image with(View changed, int titleId) {
            return new Image(
                    format, changed, titleId, nextSerial, enrolled, outcomes, backedUpMs, losses, lastStamp, ispPieces);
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
                    Optional.of(known).filter(some -> !some.equals(Losses.NONE)),
                    lastStamp,
                    ispPieces);
        }
    }

    private final SequencedMap<Long, Outcome> outcomes = new LinkedHashMap<>();
    private final Runnable onChange;
    private final IspStore isps = new IspStore();
    private volatile @Nullable View view;
    private CatalogEditor titles = new CatalogEditor(Map.of(), 0);
    private Enrolled enrolled = new Enrolled();
    private long lastStamp;
    private volatile @Nullable Image backup;
    private volatile Losses losses = Losses.NONE;
    private volatile boolean hasNewestFormat;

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

    /** That in which a leader writes entries. */
    int format() {
        View now = view;
        return hasNewestFormat
                ? ControlEntry.FORMAT
                : now != null && now.settings.hasStamps() ? ControlEntry.STAMPED_FORMAT : ControlEntry.UNSTAMPED_FORMAT;
    }

    IspStore isps() {
        return isps;
    }

    Losses losses() {
        return losses;
    }

    /** Call on the apply thread. */
    int nextTitle() {
        return titles.nextId();
    }

    /** Call on the apply thread. */
    long nextSerial() {
        return enrolled.nextSerial();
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
        if (entry.format() > ControlEntry.FORMAT || entry.format() < ControlEntry.UNSTAMPED_FORMAT) {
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
        titles = new CatalogEditor(Map.of(), 0);
        enrolled = new Enrolled();
        lastStamp = 0;
        isps.restore(Map.of());
        view = null;
        backup = null;
        losses = Losses.NONE;
        hasNewestFormat = false;
        if (json.length == 0) {
            return;
        }
        Image image;
        try {
            image = Json.MAPPER.readValue(json, Image.class);
        } catch (JacksonException e) {
            throw new IOException("control's snapshot cannot be read", e);
        }
        if (image.format > IMAGE_FORMAT || image.format < UNSTAMPED_IMAGE_FORMAT) {
            throw new IOException("control's snapshot has format " + image.format + ": upgrade this replica");
        }
        restore(image);
    }

    void restore(Image image) {
        image.outcomes.forEach(this::remember);
        losses = image.losses.orElse(Losses.NONE);
        hasNewestFormat = image.format == IMAGE_FORMAT;
        if (image.backedUpMs != 0) {
            backup = image;
            return;
        }
        titles = new CatalogEditor(image.view.pages, image.nextTitle);
        enrolled = new Enrolled(image.nextSerial, image.enrolled);
        lastStamp = image.lastStamp;
        isps.restore(image.ispPieces);
        view = image.view;
        backup = null;
        onChange.run();
    }

    private Image image(View now, long backedUpMs) {
        return new Image(
                hasNewestFormat
                        ? IMAGE_FORMAT
                        : now.settings.hasStamps() ? STAMPED_IMAGE_FORMAT : UNSTAMPED_IMAGE_FORMAT,
                now,
                titles.nextId(),
                enrolled.nextSerial(),
                enrolled.marks(),
                List.of(),
                backedUpMs,
                Optional.empty(),
                lastStamp,
                isps.pieces());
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
        hasNewestFormat |= entry.format() == ControlEntry.FORMAT;
        if (entry.command() instanceof Command.Refound refound) {
            refound(refound, entry.atMs());
            return new Outcome(entry.request(), 0, 0, "");
        }
        if (entry.command() instanceof Command.OfCopies resting) {
            View now = view;
            String refusal = now == null ? STARTING : resting.refusalIn(now, entry.atMs());
            return refusal.isEmpty()
                    ? decide(
                            new ControlEntry(entry.format(), entry.request(), entry.atMs(), resting.change()),
                            isGuarded)
                    : new Outcome(entry.request(), 0, 0, refusal);
        }
        boolean hasStamps = entry.format() >= ControlEntry.STAMPED_FORMAT;
        View unstamped = view;
        if (hasStamps && unstamped != null && !unstamped.settings.hasStamps()) {
            beginStamps(unstamped, entry.atMs());
        }
        View old = view;
        long oldVersion = old == null ? 0 : old.version;
        long version = Math.max(Math.max(oldVersion + 1, entry.atMs()), outranked(entry.command(), oldVersion));
        try {
            ServerSettings before = old == null ? found(entry, version) : old.settings;
            ServerSettings settings = before;
            long stamp = before.hasStamps() ? lastStamp + 1 : 0;
            CatalogRules catalog = new CatalogRules(titles, before, stamp, entry.format());
            if (isGuarded) {
                new Preconditions(before, catalog, enrolled, losses, entry.format()).check(entry.command(), version);
            }
            long value = 0;
            switch (entry.command()) {
                case Command.Found _,
                        Command.Barrier _,
                        Command.SetBack _,
                        Command.Refound _,
                        Command.Resume _,
                        Command.OfCopies _ -> {}
                case Command.StartIds(int title, long serial) -> {
                    titles.take(titles.nextId() == 0 ? title - 1 : 0);
                    enrolled.startAt(serial);
                }
                case Command.Heard(List<Server> servers) ->
                    losses = losses.withUnheard(losses.unheard().stream()
                            .filter(server -> !servers.contains(server))
                            .toList());
                case Command.OldRecall command -> {
                    CatalogRules.require(stamp == 0, "control no longer takes this command");
                    settings = new OldRestores(losses).apply(command, before, titles, version);
                }
                case Command.Outrank(long theirs) -> {
                    if (theirs >= Eras.of(before)) {
                        Eras.Rise rise =
                                new Eras.Rise(Eras.of(before), theirs, Eras.after(theirs, entry.atMs(), oldVersion));
                        settings = rise.apply(before, oldVersion, titles);
                        lastStamp = Math.max(rise.era(), rise.moved(lastStamp));
                    }
                }
                case Command.OfPages command -> settings = new CatalogMerge(titles, before).apply(command);
                case Command.MergeSettings(long seen, ServerSettings theirs) -> {
                    settings = SettingsMerge.of(before, oldVersion, theirs, seen, version);
                    followDefaultFallback(before, settings);
                }
                case Command.CatchUp(long seen, ServerSettings theirs) -> {
                    if (seen > oldVersion && stamp == 0) {
                        settings = before.with(before.keys().mergedWith(theirs.keys()));
                    }
                }
                case Command.StageIsps(byte[] piece) -> isps.stage(piece, before.isps());
                case Command.EnrolAll all -> value = enrolled.addAll(all, before);
                case Command.Enrol(String region) -> value = enrol(before.spec(), region);
                case Command.OfCatalog command -> value = catalog.apply(command, entry.atMs());
                case Command.OfSettings command -> settings = change(before, command, catalog, version, stamp);
            }
            if (stamp == 0) {
                losses = new OldNotes(losses).noting(entry.command(), settings, version);
            }
            losses = losses.notingToken(before.keys(), settings.keys());
            if (outranked(entry.command(), oldVersion) == 0
                    && new View(oldVersion, settings, titles.pages()).equals(old)) {
                return new Outcome(entry.request(), oldVersion, value, "");
            }
            lastStamp = Math.max(lastStamp, stamp);
            show(version, settings);
            return new Outcome(entry.request(), version, value, "");
        } catch (BadInput refusal) {
            return new Outcome(entry.request(), oldVersion, 0, String.valueOf(refusal.getMessage()));
        }
    }

    /** The least version after a command that other nodes' versions must give way to, or 0. */
    private static long outranked(Command command, long ours) {
        return switch (command) {
            case Command.MergeSettings(long seen, var _) -> seen + SKIPPED_VERSIONS;
            case Command.TakeIn(long seen, var _) -> seen + SKIPPED_VERSIONS;
            case Command.TakeInAwaited(long seen, var _) -> seen + SKIPPED_VERSIONS;
            case Command.CatchUp(long seen, var _) when seen > ours -> seen + SKIPPED_VERSIONS;
            default -> 0;
        };
    }

    private void show(long version, ServerSettings settings) {
        view = new View(version, settings, titles.pages());
        onChange.run();
    }

    private void beginStamps(View unstamped, long nowMs) {
        ServerSettings settings = unstamped.settings.with(DirectoryStamps.after(unstamped.version));
        if (!losses.changedIn().isEmpty()) {
            settings = new OldNotes(losses).toStamps(settings, titles);
            losses = losses.withNotes(Map.of());
        }
        lastStamp = OldNotes.KEPT;
        show(Math.max(unstamped.version + 1, nowMs), settings);
    }

    private ServerSettings change(
            ServerSettings before, Command.OfSettings command, CatalogRules catalog, long version, long stamp) {
        ServerSettings after =
                SettingsRules.settlingCap(before, SettingsRules.apply(before, command, version), command);
        if (stamp == 0) {
            return new OldRestores(losses).noted(before, after, command);
        }
        switch (command) {
            case Command.SetDefaultFallback(String template) -> catalog.setAllFallbacks(template);
            case Command.SetIsps(List<String> hashes) -> isps.use(hashes);
            case Command.Revoke(long home, boolean on) -> Revocations.stamp(titles, home, on, stamp);
            case Command.RevokeAll(List<Long> homes, boolean on) ->
                homes.forEach(home -> Revocations.stamp(titles, home, on, stamp));
            case Command.Suspend(List<Long> homes, boolean on) ->
                homes.forEach(home -> titles.setMark(Suspensions.markOf(home), Suspensions.mark(on, stamp)));
            default -> {}
        }
        titles.flush();
        return Setting.stamped(before, after, command, stamp);
    }

    private void followDefaultFallback(ServerSettings before, ServerSettings after) {
        if (Setting.DEFAULT_FALLBACK.stampIn(after) > Setting.DEFAULT_FALLBACK.stampIn(before)) {
            new CatalogMerge(titles, after).settle(Set.copyOf(titles.named().keySet()));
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

    /**
     * What has been done since a needless founding stays, and is merged like a backup. Its drafts and purged editions do not: they
     * have the ids of the cluster's first titles, and later stamps.
     */
    private void refound(Command.Refound command, long nowMs) {
        StampedEdition.allOf(titles.pages().values())
                .filter(edition -> edition.standing() == StampedEdition.Standing.DRAFT
                        || edition.standing() == StampedEdition.Standing.PURGED)
                .forEach(edition -> titles.forget(edition.id()));
        titles.flush();
        View now = view;
        // What stands in must be older than all that the servers know.
        View left = now != null
                ? new View(now.version, now.settings, titles.pages())
                : new View(1, SettingsRules.found(command.blank(), 1).with(DirectoryStamps.after(0)), Map.of());
        backup = image(left, Math.max(1, nowMs));
        view = null;
        losses = losses.setBack(command.recoveries(), titles.nextId(), false);
    }

    /** The pages take in what the servers know. The settings do so in one step, as control resumes. */
    private Outcome decideRestored(Image image, ControlEntry entry) {
        View was = image.view;
        switch (entry.command()) {
            case Command.Resume at -> {
                resume(image, at);
                return new Outcome(entry.request(), at.version(), 0, "");
            }
            case Command.OfPages command -> {
                CatalogEditor known = new CatalogEditor(was.pages, image.nextTitle);
                ServerSettings settings = new CatalogMerge(known, was.settings).apply(command);
                backup = image.with(new View(was.version, settings, known.pages()), known.nextId());
            }
            case Command.Note(long version, List<String> changed) ->
                losses = new OldNotes(losses).noting(changed, version);
            case Command.OldRecall command
            when !(command instanceof Command.TakeIn || command instanceof Command.TakeInAwaited) -> {
                CatalogEditor known = new CatalogEditor(was.pages, image.nextTitle);
                new OldCatalogRecall(known).apply(command);
                backup = image.with(new View(was.version, was.settings, known.pages()), known.nextId());
            }
            default -> {
                return new Outcome(entry.request(), 0, 0, STARTING);
            }
        }
        return new Outcome(entry.request(), 0, 0, "");
    }

    private void resume(Image image, Command.Resume at) {
        int nextTitle = Math.max(image.nextTitle, at.nextTitle());
        losses = losses.withUnheard(at.unheard());
        titles = new CatalogEditor(image.view.pages, nextTitle);
        enrolled = new Enrolled(at.nextSerial(), image.enrolled);
        isps.restore(image.ispPieces);
        ServerSettings settings = at.settings();
        if (settings.hasStamps()) {
            settings = settings.with(
                    settings.keys().withRevoked(image.view.settings.keys().revoked()));
            followDefaultFallback(image.view.settings, settings);
            losses = losses.withNotes(Map.of());
            lastStamp = Eras.stampOfResume(settings);
        } else {
            settings = settings.resumedWithout(at.unheard(), at.version());
        }
        view = new View(
                at.version(),
                settings.after(new ControlRestore(
                        at.version(),
                        at.heard(),
                        at.changed(),
                        nextTitle,
                        at.nextSerial(),
                        at.blind(),
                        at.statedCap())),
                titles.pages());
        backup = null;
        onChange.run();
    }

    /** A founding has an era of its own, so a server that knows of another keeps its copy of the directory. */
    private ServerSettings found(ControlEntry entry, long version) {
        if (!(entry.command() instanceof Command.Found found)) {
            throw new BadInput(STARTING);
        }
        ServerSettings settings = SettingsRules.found(found, version);
        if (entry.format() < ControlEntry.FORMAT) {
            return entry.format() == ControlEntry.STAMPED_FORMAT
                    ? settings.with(DirectoryStamps.after(version))
                    : settings;
        }
        lastStamp = Eras.after(0, entry.atMs(), version);
        return settings.with(new DirectoryStamps(lastStamp, Map.of(), 0, Map.of()));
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
