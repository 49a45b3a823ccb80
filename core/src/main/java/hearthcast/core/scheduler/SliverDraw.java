package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.protocol.Scatter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Names holders of the slivers that an asker wants, one of each before a second of any. It is reused for each ask. */
final class SliverDraw {
    /** The uplink behind each of those slivers, in shelves and copies. */
    final double[] bytesPerSOf = new double[Sliver.KINDS];

    double bytesPerS;

    /** Whether enough of them are on the shelves of boxes that were here lately. */
    boolean held;

    /** The set for which it looked in vain. */
    int unfound;

    private final ShelfIndex index;
    private @Nullable Crowd crowd;

    /** The set that may have more holders to name, and that of which one was named. */
    private int open;

    private int named;
    private int next;

    SliverDraw(ShelfIndex index) {
        this.index = index;
    }

    /** Adds up the holders, and returns how many of the wanted slivers have any. */
    int begin(Question ask, Reel reel, int rung, @Nullable Crowd ofRun, Shortlist list) {
        crowd = ofRun;
        open = 0;
        named = 0;
        bytesPerS = 0;
        Arrays.fill(bytesPerSOf, 0);
        int shelved = 0;
        if ((index.hasSlivers() || (ofRun != null && ofRun.hasSlivers))
                && ask.takesSlivers
                && reel.suitsSlivers(rung)) {

            for (int sliver = 0; sliver < Sliver.KINDS; sliver++) {
                if ((ask.chunks >>> sliver & 1) != 0) {
                    list.count(shelf(ask, sliver), reel.cell(rung));
                    Crowd.Carriers copies = copies(sliver);
                    shelved += list.held ? 1 : 0;
                    open |= list.held || (copies != null && !copies.all.isEmpty()) ? 1 << sliver : 0;
                    bytesPerSOf[sliver] = list.wishedBytesPerS + (copies == null ? 0 : copies.bytesPerS);
                    bytesPerS += bytesPerSOf[sliver];
                }
            }
            // An answer may have no room for one of each, and the same must not always be left out.
            next = Scatter.arc(ask.number + ask.home, Sliver.KINDS);
        }
        held = shelved >= Math.min(Sliver.COUNT, Integer.bitCount(ask.chunks));
        unfound = ~open;
        return Integer.bitCount(open);
    }

    /** Goes on round the slivers, until the list is this long. Returns whether there may be more holders. */
    boolean fill(Question ask, Reel reel, int rung, int length, Shortlist list) {
        for (; open != 0 && list.size() < length; next = (next + 1) % Sliver.KINDS) {
            if ((open >>> next & 1) != 0) {
                Crowd.Carriers copies = copies(next);
                list.beginDraw(1);
                int usable = list.sampleSliver(
                        shelf(ask, next), reel.cell(rung), copies == null ? List.of() : copies.all, next);
                int drawn = list.endDraw();
                named |= drawn << next;
                open &= drawn == 0 || usable == 1 ? ~(1 << next) : -1;
            }
        }
        unfound = ~(open | named);
        return open != 0;
    }

    private Holders shelf(Question ask, int sliver) {
        return index.holders(Shelf.sliver(Shelf.of(ask.segment), sliver));
    }

    private Crowd.@Nullable Carriers copies(int sliver) {
        return crowd != null && crowd.hasSlivers ? crowd.carriers(Sliver.stripe(sliver)) : null;
    }
}
