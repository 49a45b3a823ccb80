package hearthcast.harness.baseline;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** A tracker's answer, in the order that a client tries it. */
final class PeerList {
    private final List<Entry> lastFirst = new ArrayList<>();

    private record Entry(long address, double rank) {}

    /** An empty list. */
    PeerList() {}

    PeerList(long[] words, boolean fastestFirst, RandomGenerator random) {
        for (int word = 1; word < words.length; word += 3) {
            // Sorting by speed over an exponential draw is drawing without replacement, weighted by speed.
            double rank = fastestFirst ? (double) words[word + 1] : (double) words[word + 2] / random.nextExponential();
            lastFirst.add(new Entry(words[word], rank));
        }
        lastFirst.sort(Comparator.comparingDouble(Entry::rank));
    }

    boolean isEmpty() {
        return lastFirst.isEmpty();
    }

    long next() {
        return lastFirst.removeLast().address();
    }
}
