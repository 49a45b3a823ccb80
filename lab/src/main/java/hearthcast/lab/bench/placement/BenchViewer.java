package hearthcast.lab.bench.placement;

import java.util.ArrayList;
import java.util.List;

/** A viewer's pools. Its request is decided once each of them has sources. */
final class BenchViewer {
    /** The picture's comes first. */
    final List<AskingHome> pools = new ArrayList<>(3);

    final Manners manners = new Manners();

    /** The request in hand, and how many of its pools have no sources for it yet. */
    long dueUs;

    int lacking;

    AskingHome picture() {
        return pools.getFirst();
    }

    /** Returns whether this answer to an ask that was due then was the last that the request in hand lacked. */
    boolean onSources(long askDueUs) {
        return askDueUs == dueUs && --lacking == 0;
    }
}
