package hearthcast.server.control;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.CapSplit;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.ControlRestore;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.raft.StateMachine;
import hearthcast.server.control.ControlState.Image;
import hearthcast.server.control.ControlState.View;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.ByteBufferBackedInputStream;

/**
 * Replays the entries that releases up to 0.4.0 logged, for {@code migrate}. It must reach the very state that they did, since
 * servers and homes know a directory by its version. Most entries have a command that means the same today. For the rest it edits
 * the state's image, which is slow, and they are rare.
 */
public final class OldControlLog implements StateMachine {
    /** What a restore skipped before there was {@link Command.Resume}. */
    private static final long SKIPPED_SERIALS = 1L << 28;

    private static final long SKIPPED_SERIALS_PER_S = 512;
    private static final long SKIPPED_TITLES = 1L << 16;
    private static final long SECONDS_PER_SKIPPED_TITLE = 60;

    private final ControlState state = new ControlState(() -> {});

    /** The format of control's snapshots has not changed. */
    @Override
    public void restore(InputStream in) throws IOException {
        state.restore(in);
    }

    @Override
    public Snapshot capture() {
        return state.capture();
    }

    @Override
    public byte[] apply(ByteBuffer stored) {
        replay((ObjectNode) Json.MAPPER.readTree(new ByteBufferBackedInputStream(stored)));
        forgetLeaseTerms();
        return new byte[0];
    }

    private void replay(ObjectNode entry) {
        ObjectNode command = entry.withObjectProperty("command");
        String type = command.path("type").asString();
        Image restored = state.restored();
        View view = state.view();
        if (restored != null && Set.of("Found", "TakeIn", "CatchUp").contains(type)) {
            resume(restored, parse(entry));
            return;
        }
        switch (type) {
            case "Discard" -> applyAs(restored == null ? "Erase" : "Barrier", entry);
            case "LiftCeiling" -> applyAs("Barrier", entry);
            case "PrepareFreshEpoch" -> applyAs("PrepareEpoch", entry);
            case "PrepareEpoch" ->
                applyAs(view != null && isPrepared(view.settings().keys()) ? "Barrier" : type, entry);
            case "Commit" -> {
                command.putArray("titles").add(command.path("title"));
                applyAs(command.path("title").path("id").asInt() < state.nextTitle() ? "Load" : "Barrier", entry);
            }
            case "Found" -> {
                applyAs(type, entry);
                if (view == null) {
                    leaveCapToOrigins();
                }
            }
            case "Relist" -> relist(entry);
            case "Announce" ->
                announce(entry, command.path("name"), command.path("viewers").asInt());
            default -> applyAs(type, entry);
        }
    }

    private void leaveCapToOrigins() {
        View view = Objects.requireNonNull(state.view());
        CapSplit whole = CapSplit.NONE.change(
                view.settings().cap().bytesPerS(), view.settings().spec(), view.version());
        setCap(view, whole);
    }

    /** Today's rules note when the terms of origins' leases changed, and those releases had no leases. */
    private void forgetLeaseTerms() {
        View view = state.view();
        if (view != null && view.settings().cap().termsVersion() != 0) {
            CapSplit cap = view.settings().cap();
            setCap(
                    view,
                    new CapSplit(
                            cap.bytesPerS(),
                            cap.shares(),
                            cap.directory(),
                            cap.tenures(),
                            cap.seats(),
                            cap.needs(),
                            cap.surpluses(),
                            cap.leavers(),
                            0));
        }
    }

    private void setCap(View view, CapSplit cap) {
        edit(json ->
                json.set("settings", Json.MAPPER.valueToTree(view.settings().with(cap))));
    }

    private static boolean isPrepared(AdmissionKeys keys) {
        return keys.masters().containsKey(keys.nextEpoch());
    }

    private void applyAs(String type, ObjectNode entry) {
        entry.withObjectProperty("command").put("type", type);
        var _ = state.apply(parse(entry), false);
    }

    private static ControlEntry parse(ObjectNode entry) {
        return Json.MAPPER.treeToValue(entry, ControlEntry.class);
    }

    /** It kept no edition playable. */
    private void relist(ObjectNode entry) {
        Image before = state.image();
        applyAs("RelistKeeping", entry);
        if (before != null) {
            Map<Integer, CatalogPage> pages = before.view().pages();
            edit(view -> view.withObjectProperty("pages").forEachEntry((number, node) -> {
                ObjectNode page = (ObjectNode) node;
                CatalogPage was = pages.getOrDefault(Integer.parseInt(number), CatalogPage.EMPTY);
                page.set("replaced", Json.MAPPER.valueToTree(was.replaced()));
                ObjectNode fallbacks = page.withObjectProperty("fallbacks");
                List.copyOf(fallbacks.propertyNames()).stream()
                        .filter(id -> !page.path("titles").has(id)
                                && !page.path("replaced").has(id))
                        .forEach(fallbacks::remove);
            }));
        }
    }

    private void announce(ObjectNode entry, JsonNode name, int viewers) {
        long request = entry.path("request").asLong();
        Image before = state.image();
        applyAs("Barrier", entry);
        if (before == null
                || state.view() == null
                || viewers < 0
                || before.outcomes().stream().anyMatch(outcome -> outcome.request() == request)) {
            return;
        }
        edit(view -> view.path("pages")
                .valueStream()
                .flatMap(page -> page.path("titles").valueStream())
                .filter(title -> title.path("name").equals(name)
                        && title.path("announcedViewers").asInt(0) != viewers)
                .forEach(title -> {
                    ((ObjectNode) title).put("announcedViewers", viewers);
                    view.put(
                            "version",
                            Math.max(
                                    before.view().version() + 1,
                                    entry.path("atMs").asLong()));
                }));
    }

    private void edit(Consumer<ObjectNode> change) {
        Image image = Objects.requireNonNull(state.image());
        ObjectNode view = Json.MAPPER.valueToTree(image.view());
        change.accept(view);
        state.restore(image.with(Json.MAPPER.treeToValue(view, View.class), image.nextTitle()));
    }

    /** A restore took in the servers' settings with {@code CatchUp}, and ended with {@code Found} or {@code TakeIn}. */
    private void resume(Image restored, ControlEntry entry) {
        Image image = restored.with(List.of(), state.losses());
        View was = image.view();
        switch (entry.command()) {
            case Command.CatchUp(long seen, ServerSettings theirs) -> {
                long version = Math.max(was.version(), seen + ControlState.SKIPPED_VERSIONS);
                state.restore(image.with(new View(version, theirs, was.pages()), image.nextTitle()));
            }
            case Command.TakeIn(long seen, ServerSettings theirs) -> {
                long version = Math.max(Math.max(was.version(), seen) + ControlState.SKIPPED_VERSIONS, entry.atMs());
                resume(
                        image,
                        entry,
                        version,
                        theirs.after(new ControlRestore(version, seen, Set.of(), 0, 0, false, Optional.empty())));
            }
            default -> resume(image, entry, Math.max(was.version() + 1, entry.atMs()), was.settings());
        }
    }

    private void resume(Image image, ControlEntry entry, long version, ServerSettings settings) {
        long ageS = Math.max(0, entry.atMs() - image.backedUpMs()) / 1_000;
        long nextTitle = image.nextTitle() + SKIPPED_TITLES + ageS / SECONDS_PER_SKIPPED_TITLE;
        state.restore(new Image(
                image.format(),
                new View(version, settings, image.view().pages()),
                (int) Math.min(nextTitle, SegmentKey.MAX_TITLES),
                image.nextSerial() + SKIPPED_SERIALS + ageS * SKIPPED_SERIALS_PER_S,
                image.enrolled(),
                List.of(),
                0,
                image.losses(),
                0,
                Map.of()));
    }
}
