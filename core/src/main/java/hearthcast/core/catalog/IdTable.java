package hearthcast.core.catalog;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Values by ids that come in dense runs, with gaps of millions between them, as titles' do. A look-up is two loads, of which one is hot. */
public final class IdTable<T> {
    private static final int PAGE_BITS = 10;
    private static final int PAGE = 1 << PAGE_BITS;

    /** Stands for every page that has no value. */
    private static final @Nullable Object[] EMPTY = new Object[0];

    private @Nullable Object[][] pages = new Object[0][];

    @SuppressWarnings("unchecked")
    public @Nullable T get(int id) {
        int page = id >>> PAGE_BITS;
        int place = id & (PAGE - 1);
        return page < pages.length && place < pages[page].length ? (T) pages[page][place] : null;
    }

    /** The id must not be negative. */
    public void put(int id, T value) {
        int page = id >>> PAGE_BITS;
        int known = pages.length;
        if (page >= known) {
            pages = Arrays.copyOf(pages, page + 1 + page / 8);
            Arrays.fill(pages, known, pages.length, EMPTY);
        }
        if (pages[page].length == 0) {
            pages[page] = new Object[PAGE];
        }
        pages[page][id & (PAGE - 1)] = value;
    }
}
