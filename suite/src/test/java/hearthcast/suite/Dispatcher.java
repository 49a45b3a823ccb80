package hearthcast.suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which job starts next, and on which cores. It has no clock and no processes. Each kind goes longest first:
 *
 * <ul>
 *   <li>Jobs that are held to real time get cores of their own, out of a part that is set aside while any waits.
 *   <li>One that needs more than can be set aside runs while nothing else does.
 *   <li>Jobs that only compute take what is left idle on any core, at a priority that yields to everything at once.
 *   <li>The rest share the other cores. One more starts whenever those have room, since how much a job needs varies too much to predict.
 * </ul>
 */
final class Dispatcher {
    /** Each seat has a share of the loopback ports, and this many leaves each 307. */
    static final int SEATS = 40;

    /** In cores. A starting JVM takes two or three, so less would start jobs into a queue. */
    private static final double ROOM = 1.5;

    /** A job that mostly waits still makes bursts. */
    private static final double MOST_JOBS_PER_CORE = 1.5;

    /** @param seat counts from 1 */
    record Start(Job job, int seat, List<Integer> cores, boolean yields) {}

    private final List<Integer> all;
    private final List<Integer> setAside;
    private final List<Job> waiting;
    private final List<Start> running = new ArrayList<>();

    /** They still run, and have no claim on any core. */
    private final List<Start> released = new ArrayList<>();

    /** Unless jobs can be pinned to cores, each that is held to real time runs alone. */
    Dispatcher(List<Job> jobs, List<Integer> cores, boolean canPin) {
        this.all = cores;
        this.waiting = new ArrayList<>(jobs);
        waiting.sort(Comparator.comparingDouble(job -> -job.cost().wallS() * Math.max(1, job.ownCores())));
        this.setAside = all.subList(0, canPin ? fairShare(jobs) : 0);
    }

    /**
     * The jobs to start now.
     *
     * @param idleShare of each core since the last call, in which yielding jobs count as idle
     */
    List<Start> poll(IntToDoubleFunction idleShare) {
        List<Start> starts = new ArrayList<>();
        double takenRoom = 0;
        for (var jobs = waiting.iterator();
                jobs.hasNext() && running.size() + released.size() < SEATS && !isMachineTaken(); ) {
            Job job = jobs.next();
            // Where nothing is set aside nothing is left idle, and a job that yields would outwait its timeout.
            boolean yields = job.need().onlyComputes() && !setAside.isEmpty();
            List<Integer> cores;
            if (job.ownCores() > 0) {
                cores = ownCores(job);
            } else if (yields) {
                cores = running.stream().filter(Start::yields).count() < mostYielding() ? all : List.of();
            } else {
                cores = sharedCores(idleShare, takenRoom);
                takenRoom += cores.isEmpty() ? 0 : ROOM;
            }
            if (!cores.isEmpty()) {
                jobs.remove();
                running.add(new Start(job, freeSeat(), cores, yields));
                starts.add(running.getLast());
            }
        }
        return starts;
    }

    void onEnded(Start start) {
        running.remove(start);
        released.remove(start);
    }

    void onReleased(Start start) {
        if (running.remove(start)) {
            released.add(start);
        }
    }

    boolean isDone() {
        return waiting.isEmpty() && running.isEmpty() && released.isEmpty();
    }

    private boolean isMachineTaken() {
        return running.stream().anyMatch(start -> start.job().ownCores() > setAside.size());
    }

    /** Tests that are held to real time were seen to leave over half of their cores idle. */
    private int mostYielding() {
        return Math.ceilDiv(setAside.size(), 2);
    }

    private List<Integer> ownCores(Job job) {
        if (job.ownCores() > setAside.size()) {
            return running.isEmpty() && released.isEmpty() ? all : List.of();
        }
        boolean doOthersWait = waiting.stream().anyMatch(other -> other.ownCores() == 0);
        List<Integer> free = new ArrayList<>(doOthersWait ? setAside : all);
        running.stream().filter(start -> !start.yields()).forEach(start -> free.removeAll(start.cores()));
        int needed = job.ownCores();
        return free.size() < needed ? List.of() : List.copyOf(free.subList(0, needed));
    }

    private List<Integer> sharedCores(IntToDoubleFunction idleShare, double takenRoom) {
        List<Integer> shared = new ArrayList<>(all);
        if (waiting.stream().anyMatch(job -> job.ownCores() > 0)) {
            shared.removeAll(setAside);
        }
        int sharers = 0;
        for (Start start : running) {
            if (start.job().ownCores() > 0) {
                shared.removeAll(start.cores());
            } else if (!start.yields()) {
                sharers++;
            }
        }
        double room = shared.stream().mapToDouble(idleShare::applyAsDouble).sum() - takenRoom;
        // On a machine that is busy with other work there is never room, and still the tests must run.
        boolean isDue = sharers * 4 < shared.size();
        boolean hasRoom = room >= Math.min(ROOM, shared.size() / 3.0) && sharers < MOST_JOBS_PER_CORE * shared.size();
        return isDue || hasRoom ? shared : List.of();
    }

    private int freeSeat() {
        return IntStream.rangeClosed(1, SEATS)
                .filter(seat ->
                        Stream.concat(running.stream(), released.stream()).noneMatch(start -> start.seat() == seat))
                .findFirst()
                .orElseThrow();
    }

    /** As many cores as let both kinds end together. The others keep at least a quarter. */
    private int fairShare(List<Job> jobs) {
        double ownS = 0;
        double sharedS = 0;
        int largest = 0;
        int most = all.size() * 3 / 4;
        for (Job job : jobs.stream().filter(job -> job.ownCores() <= most).toList()) {
            ownS += job.cost().wallS() * job.ownCores();
            sharedS += job.need().equals(CoreNeed.SHARED) ? job.cost().cpuS() : 0;
            largest = Math.max(largest, job.ownCores());
        }
        long share = Math.round(all.size() * ownS / Math.max(1, ownS + sharedS));
        return Math.clamp(share, largest, most);
    }
}
