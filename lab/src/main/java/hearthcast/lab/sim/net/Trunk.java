package hearthcast.lab.sim.net;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * The link over which one region receives from other regions' boxes. It holds every download to one max-min fair level,
 * found again at each tick, since thousands of them may share it.
 */
final class Trunk {
    private static final int TICK_US = 20_000;

    private final double capacityPerUs;
    private final List<List<SimDownload>> newByLane;
    private final List<SimDownload> downloads = new ArrayList<>();
    private double levelPerUs;

    Trunk(long bytesPerS, Lanes lanes) {
        capacityPerUs = (double) bytesPerS / 1e6;
        levelPerUs = capacityPerUs;
        newByLane = Stream.<List<SimDownload>>generate(ArrayList::new)
                .limit(lanes.all().size())
                .toList();
        lanes.every(TICK_US, this::share);
    }

    /** The highest level such that the wants, each cut to it, fit the capacity. Sorts {@code wants}. */
    static double fairLevel(double[] wants, double capacity) {
        Arrays.sort(wants);
        double left = capacity;
        for (int served = 0; served < wants.length; served++) {
            double share = left / (wants.length - served);
            if (wants[served] > share) {
                return share;
            }
            left -= wants[served];
        }
        return capacity;
    }

    double levelPerUs() {
        return levelPerUs;
    }

    void add(SimDownload download) {
        newByLane.get(download.lane.number()).add(download);
    }

    private void share() {
        for (List<SimDownload> arrivals : newByLane) {
            downloads.addAll(arrivals);
            arrivals.clear();
        }
        downloads.removeIf(download -> !download.isReceiving());
        double[] wants = new double[downloads.size()];
        Arrays.setAll(wants, at -> downloads.get(at).offeredPerUs());
        double level = fairLevel(wants, capacityPerUs);
        if (level != levelPerUs) {
            double lower = Math.min(level, levelPerUs);
            levelPerUs = level;
            for (SimDownload download : downloads) {
                if (download.offeredPerUs() > lower) {
                    download.holder().shareDownlink();
                }
            }
        }
    }
}
