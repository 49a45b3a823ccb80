package hearthcast.core.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdTableTest {
    @Test
    void itHasOnlyWhatWasPut() {
        IdTable<Integer> table = new IdTable<>();
        List<Integer> ids = List.of(4_000_000, 0, 1_023, 1_024, 4_000_001);
        ids.forEach(id -> table.put(id, id));

        assertThat(ids).allMatch(id -> id.equals(table.get(id)));
        assertThat(List.of(-1, Integer.MIN_VALUE, 1, 2_048, 3_999_999, Integer.MAX_VALUE))
                .allMatch(id -> table.get(id) == null);
    }

    @Test
    void aCatalogueCostsLittleMoreForAnIdInTheMillions() {
        Title late = new Title(SegmentKey.MAX_TITLES - 1, "film", List.of(), false, 0, 0);
        var _ = Catalog.of(List.of(late));
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        Catalog catalog = Catalog.of(List.of(late));

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(200_000);
        assertThat(catalog.title(late.id())).isEqualTo(late);
    }
}
