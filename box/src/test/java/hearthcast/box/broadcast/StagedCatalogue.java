package hearthcast.box.broadcast;

import hearthcast.BadInput;
import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.upload.EditionCatalogue;
import hearthcast.server.control.Predecessor;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** {@link StagedControl} as one publisher reaches it. */
final class StagedCatalogue implements EditionCatalogue {
    private final PublisherLine line;
    private final StagedControl control;
    private final StagedOrigins origins;
    private final BiConsumer<Title, Title> onListed;

    /** @param onListed hears of the edition before, which may be null, and of the new one */
    StagedCatalogue(Staging stage, PublisherLine line, BiConsumer<Title, Title> onListed) {
        this.line = line;
        this.onListed = onListed;
        control = stage.control();
        origins = stage.origins();
    }

    @Override
    public int begin(String name, String fingerprint, boolean inPlace) throws IOException {
        requireNoRemoval();
        return control.begin(false);
    }

    @Override
    public int beginTakeover(String name) throws IOException {
        requireNoRemoval();
        return control.begin(true);
    }

    @Override
    public boolean takesParts() throws IOException {
        line.toControl();
        return true;
    }

    @Override
    public Title current(String name) throws IOException {
        line.toControl();
        return control.current();
    }

    @Override
    public boolean isKnownToHaveEnded(int title) {
        return control.hadNotedEnd(title, line.answeredMs);
    }

    @Override
    public boolean isRemoved(String name) {
        return control.wasRemovedBetween(line.startMs, line.answeredMs);
    }

    private void requireNoRemoval() throws IOException {
        line.toControl();
        if (isRemoved(StagedControl.NAME)) {
            throw new BadInput("it was unpublished after this command began");
        }
    }

    @Override
    public boolean hasFallback(int title) {
        return false;
    }

    @Override
    public boolean isTakeover(int title) throws IOException {
        line.toControl();
        return control.isTakeover(title);
    }

    @Override
    public List<Title> editionsOf(String name) throws IOException {
        line.toControl();
        return control.editions();
    }

    @Override
    public long onAirSinceMs(String name, Set<Integer> editions) throws IOException {
        return editionsOf(name).stream()
                .filter(edition -> editions.contains(edition.id()))
                .mapToLong(edition -> control.onAirMs.get(edition.programme()))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    @Override
    public void list(Title title) throws IOException {
        list(title, null);
    }

    @Override
    public void list(Title title, Predecessor after) throws IOException {
        requireNoRemoval();
        Title before = control.current();
        control.list(title, after);
        control.onAirMs.putIfAbsent(title.programme(), Ambient.here().now().toEpochMilli());
        onListed.accept(before, title);
    }

    @Override
    public void discard(int title) throws IOException {
        line.toControl();
        if (control.discard(title)) {
            origins.delete(SegmentKey.of(title, 0, 0), SegmentKey.of(title + 1, 0, 0));
        }
    }
}
