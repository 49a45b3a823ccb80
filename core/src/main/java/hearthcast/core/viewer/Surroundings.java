package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.transfer.Transport;
import hearthcast.core.wire.HomeLink;

/** What a home's streams share: its links, and what it has learned about its own timers and its line. */
record Surroundings(HomeLink link, Transport transport, Asker asker, Alarm alarm, Downlink downlink) {
    long nowUs() {
        return link.nowUs();
    }

    void count(HomeCounter counter) {
        link.counters().increment(counter);
    }

    boolean hedges() {
        return link.tuning().hedging();
    }
}
