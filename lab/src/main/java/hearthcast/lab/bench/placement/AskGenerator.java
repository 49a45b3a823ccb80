package hearthcast.lab.bench.placement;

import hearthcast.common.process.Resources;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.agrona.concurrent.ringbuffer.RingBuffer;

/** This host's generator threads, as one. Rates and numbers of boxes are the whole region's. */
final class AskGenerator implements Meter {
    private final RegionHomes fleet;
    private final BenchSettings settings;
    private final List<PlacementDriver> drivers = new ArrayList<>();
    private final Set<Long> addresses;
    private final HomePolls polls;
    private int boxesPerLane;
    private int unready;
    private int orphans;

    AskGenerator(Resources resources, RegionHomes fleet, BenchSettings settings, boolean spins) {
        this.fleet = fleet;
        this.settings = settings;
        polls = new HomePolls(fleet, settings.schedulers(), resources.add(new PollSockets(fleet)));
        List<RingBuffer> queues = Handover.queues(fleet.threads());
        for (int thread = 0; thread < fleet.threads(); thread++) {
            drivers.add(resources.add(new PlacementDriver(fleet, thread, queues, spins)));
        }
        addresses = drivers.stream()
                .map(driver -> driver.wire.sockets)
                .flatMap(sockets -> IntStream.range(0, sockets.size()).mapToObj(sockets::address))
                .collect(Collectors.toSet());
    }

    /** Makes the homes for this rate, and collects the garbage, so that no collection falls in the trial. */
    void build(double perS) {
        boxesPerLane = Math.ceilDiv(settings.boxes(perS), fleet.lanes());
        drivers.stream()
                .map(driver -> driver.repeat(own -> own.boxes.build(boxesPerLane)))
                .toList()
                .forEach(CompletableFuture::join);
        onEach(driver -> driver.viewers.build(perS / fleet.lanes(), settings.periodUs(perS), settings.cold()));
        System.gc();
    }

    void join(long overUs, boolean hush) {
        onEach(driver -> driver.boxes.run(boxesPerLane, overUs, hush));
    }

    int countUnready() {
        unready = sum(driver -> driver.boxes.unready());
        return unready;
    }

    /** Call shortly before the window starts. The first scheduler has the first shard, and then every so many. */
    void offer(TrialWindow window) {
        boolean kills = window.killUs() != TrialWindow.NEVER;
        orphans = kills
                ? sum(driver -> driver.boxes.orphan(shard -> shard % settings.schedulers() < settings.killed()))
                : 0;
        onEach(driver -> driver.viewers.offer(window));
        if (settings.mix() == Mix.HOMES) {
            polls.offer(window, (long) boxesPerLane * drivers.size());
        }
    }

    @Override
    public void read(PlacementTally into, int sign) {
        polls.read(into, sign);
        for (Count count : Count.values()) {
            for (PlacementDriver driver : drivers) {
                into.add(count, count.isOfWholeRun() ? 0 : sign * driver.wire.counts.get(count));
            }
        }
    }

    @Override
    public void readAside(PlacementTally into, int sign) {
        into.add(Count.GENERATOR_DROPS, sign * UdpDrops.at(addresses));
    }

    @Override
    public void finish(PlacementTally into) {
        call(driver -> driver.viewers.finish()).forEach(into::add);
        into.add(Count.BOXES, (long) boxesPerLane * drivers.size());
        into.add(Count.BOXES_UNREADY, unready);
        into.add(Count.BOXES_ORPHANED, orphans);
    }

    /** Adds what counts from the start of the whole run. */
    void conclude(PlacementTally into) {
        into.add(Count.BOXES_EVER, sum(driver -> driver.boxes.built()));
        long unordered = sum(driver -> Math.toIntExact(driver.wire.counts.get(Count.UNORDERED)));
        into.add(Count.WRONG_SEGMENT, Math.max(0, unordered - UdpDrops.at(addresses)));
        for (Count count : Count.values()) {
            for (PlacementDriver driver : drivers) {
                into.add(count, count.isOfWholeRun() ? driver.wire.counts.get(count) : 0);
            }
        }
    }

    private int sum(Function<PlacementDriver, Integer> task) {
        return call(task).stream().mapToInt(Integer::intValue).sum();
    }

    private void onEach(Consumer<PlacementDriver> task) {
        call(driver -> {
            task.accept(driver);
            return true;
        });
    }

    private <T> List<T> call(Function<PlacementDriver, T> task) {
        List<CompletableFuture<T>> calls =
                drivers.stream().map(driver -> driver.call(task)).toList();
        return calls.stream().map(CompletableFuture::join).toList();
    }
}
