package hearthcast.lab.report;

import hearthcast.BadInput;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Numbers the regions of a run: first those that it declares, then any others that its rows name. Thread-safe. */
public final class Regions {
    private static final int MAX_REGIONS = 1024;

    private final List<String> names;

    public Regions(List<String> declared) {
        names = new CopyOnWriteArrayList<>(declared);
    }

    public synchronized int index(String name) {
        if (!names.contains(name)) {
            if (names.size() >= MAX_REGIONS) {
                throw new BadInput("more than " + MAX_REGIONS + " regions");
            }
            names.add(name);
        }
        return names.indexOf(name);
    }

    public List<String> names() {
        return List.copyOf(names);
    }
}
