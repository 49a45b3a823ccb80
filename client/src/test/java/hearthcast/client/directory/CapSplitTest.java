package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CapSplitTest {
    @Test
    void aNewOriginGetsItsShareOnlyAfterTheOldOneHasGivenItUp() {
        CapSplit split = CapSplit.NONE.change(100, 1, 1).change(100, 2, 2);
        assertThat(split.shares()).map(CapSplit.Share::granted).containsExactly(50L, 0L);

        assertThat(split.confirm(0, 1))
                .as("a confirmation of an earlier version")
                .isEqualTo(split);
        assertThat(split.confirm(0, 2).shares()).map(CapSplit.Share::granted).containsExactly(50L, 50L);
    }

    @Test
    void aMovedShareIsGrantedToNobodyUntilItsNewAddressConfirms() {
        CapSplit before = CapSplit.NONE.change(100, 2, 1);
        CapSplit split = before.alsoHeld(before.move(0, 2), 3)
                .change(120, 2, 4)
                .confirm(1, 4)
                .confirm(0, 2);
        assertThat(split.shares()).map(CapSplit.Share::granted).containsExactly(0L, 60L);
        assertThat(split.confirm(0, 3).shares()).map(CapSplit.Share::granted).containsExactly(60L, 60L);
    }

    @Test
    void aHigherCapNeedsNoConfirmation() {
        CapSplit split = CapSplit.NONE.change(100, 2, 1).change(300, 2, 2);

        assertThat(split.shares()).map(CapSplit.Share::granted).containsExactly(150L, 150L);
    }

    /** Origins take any later version at any time, and their confirmations arrive late, repeated and out of order. */
    @Property(seed = "3", tries = 500)
    void originsOnDifferentVersionsNeverUseMoreThanIsHeld(@ForAll long seed) {
        Random random = new Random(seed);
        List<CapSplit> versions = new ArrayList<>(List.of(CapSplit.NONE.change(1_000, 1, 0)));
        int[] at = new int[5];
        List<int[]> confirmations = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            CapSplit old = versions.getLast();
            int origins = old.shares().size();
            int origin = random.nextInt(origins);
            switch (random.nextInt(8)) {
                case 0 -> versions.add(old.change(random.nextInt(2_000), origins, versions.size()));
                case 1 -> versions.add(old.change(old.bytesPerS(), Math.min(origins + 1, at.length), versions.size()));
                case 2, 3, 4 -> {
                    at[origin] = random.nextInt(at[origin], versions.size());
                    confirmations.add(new int[] {origin, at[origin]});
                }
                default -> {
                    if (!confirmations.isEmpty()) {
                        int[] late = confirmations.get(random.nextInt(confirmations.size()));
                        versions.add(old.confirm(late[0], late[1]));
                    }
                }
            }
            CapSplit now = versions.getLast();
            assertThat(now.heldBytesPerS()).isLessThanOrEqualTo(Math.max(now.bytesPerS(), old.heldBytesPerS()));
            for (int each = 0; each < now.shares().size(); each++) {
                for (CapSplit reachable : versions.subList(at[each], versions.size())) {
                    if (each < reachable.shares().size()) {
                        assertThat(reachable.shares().get(each).granted()
                                        <= now.shares().get(each).held())
                                .isTrue();
                    }
                }
            }
        }
        CapSplit settled = versions.getLast();
        int origins = settled.shares().size();
        for (int origin = 0; origin < origins; origin++) {
            settled = settled.confirm(origin, versions.size());
        }
        assertThat(settled.shares()).map(CapSplit.Share::granted).containsOnly(settled.bytesPerS() / origins);
    }
}
