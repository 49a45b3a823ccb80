package hearthcast.core.catalog;

import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable set of titles. A change makes a new catalogue, which cores notice by identity. */
public interface Catalog {
    /** A catalogue whose look-ups read an array and allocate nothing. */
    static Catalog of(Collection<Title> titles) {
        return new ArrayCatalog(titles);
    }

    @Nullable
    Title title(int id);

    /** In order of id. */
    List<Title> titles();

    /** Those of one name, replaced ones too. A home's are in the order of their publication, which ids need not be. */
    default List<Title> editionsOf(String name) {
        return titles().stream().filter(title -> title.name().equals(name)).toList();
    }

    /** The track that a segment belongs to, if its title is published. */
    default @Nullable Track track(long segment) {
        Title title = title(SegmentKey.title(segment));
        return title == null ? null : title.track(SegmentKey.track(segment));
    }
}
