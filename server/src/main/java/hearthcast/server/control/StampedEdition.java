package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.EditionStamps;
import hearthcast.client.directory.Publication;
import hearthcast.core.catalog.Title;
import java.util.Collection;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a catalogue has of one title id.
 *
 * @param name empty once it is purged
 * @param title while it is playable
 */
record StampedEdition(
        int id,
        String name,
        Standing standing,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Optional<Title> title,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Optional<Publication> publication,
        String fallback,
        EditionStamps stamps) {
    /** The names are stored. */
    enum Standing {
        DRAFT,
        LISTED,
        REPLACED,
        WITHDRAWN,
        PURGED
    }

    /**
     * Which of two words on one id stands. If restores gave it out twice, the later edition's. Of one edition, a purge, since
     * the bytes are gone; then its last publication; then a withdrawal. Being replaced is no word, since it follows from others.
     */
    static final Comparator<StampedEdition> PRECEDENCE = Comparator.<StampedEdition>comparingLong(
                    one -> one.stamps.begun())
            .thenComparing(one -> one.standing == Standing.PURGED)
            .thenComparingLong(one -> one.stamps.listed())
            .thenComparing(one -> one.isPlayable() ? Standing.LISTED : one.standing)
            .thenComparingLong(one -> one.stamps.amended());

    /** Null if the page has no trace of it. */
    static @Nullable StampedEdition at(int id, CatalogPage page) {
        EditionStamps stamps = page.stamps().getOrDefault(id, EditionStamps.NONE);
        Title listed = page.titles().get(id);
        Title playable = listed != null ? listed : page.replaced().get(id);
        String withdrawn = page.withdrawn().get(id);
        Publication draft = page.drafts().get(id);
        Optional<Publication> publication =
                Optional.ofNullable(page.publications().get(id));
        if (playable != null) {
            return new StampedEdition(
                    id,
                    playable.name(),
                    listed != null ? Standing.LISTED : Standing.REPLACED,
                    Optional.of(playable),
                    publication,
                    page.fallbacks().getOrDefault(id, ""),
                    stamps);
        }
        if (withdrawn != null) {
            return new StampedEdition(id, withdrawn, Standing.WITHDRAWN, Optional.empty(), publication, "", stamps);
        }
        if (draft != null) {
            return new StampedEdition(
                    id, draft.name(), Standing.DRAFT, Optional.empty(), Optional.of(draft), "", stamps);
        }
        return page.purged().contains(id) ? purged(id, stamps) : null;
    }

    static Stream<StampedEdition> allOf(Collection<CatalogPage> pages) {
        return pages.stream()
                .flatMap(page -> Stream.of(
                                page.titles().keySet(),
                                page.withdrawn().keySet(),
                                page.drafts().keySet(),
                                page.purged())
                        .flatMap(Set::stream)
                        .distinct()
                        .map(id -> Objects.requireNonNull(at(id, page))));
    }

    boolean isPlayable() {
        return title.isPresent();
    }

    /** What its name's tombstones leave of it. */
    StampedEdition after(long unpublished, long purged) {
        if (stamps.begun() < purged) {
            return purged(id, stamps);
        }
        return isPlayable() && stamps.listed() < unpublished
                ? new StampedEdition(id, name, Standing.WITHDRAWN, Optional.empty(), publication, "", stamps)
                : this;
    }

    private static StampedEdition purged(int id, EditionStamps stamps) {
        return new StampedEdition(
                id, "", Standing.PURGED, Optional.empty(), Optional.empty(), "", EditionStamps.begunAt(stamps.begun()));
    }
}
