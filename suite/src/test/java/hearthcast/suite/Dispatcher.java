package hearthcast.suite;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Decides which job starts next, and on which cores. Jobs that are held to real time get cores of their own, and the rest
 * share the others up to the load that they were measured to make. Each kind goes longest first, and takes over the
 * other's cores when that has none left. It has no clock and no processes.
 */
final class Dispatcher {
    /** Each seat has a share of the loopback ports, and this many leaves each 384. */
    static final int SEATS = 32;

    /** @param seat counts from 1 */
    record Start(Job job, int seat, List<Integer> cores) {}

    private final List<Integer> all;
    private final List<Integer> setAside;
    private final boolean canPin;
    private final List<Job> waiting;
    private final List<Start> running = new ArrayList<>();

    /** Unless jobs can be pinned to cores, each that is held to real time runs alone. */
    Dispatcher(List<Job> jobs, List<Integer> cores, boolean canPin) {
        this.all = cores;
        this.canPin = canPin;
        this.waiting = new ArrayList<>(jobs);
        waiting.sort(Comparator.comparingDouble(job -> -job.cost().wallS() * Math.max(1, job.ownCores())));
        this.setAside = all.subList(0, canPin ? fairShare(jobs) : 0);
    }

    /** The jobs to start now. */
    List<Start> poll() {
        List<Start> starts = new ArrayList<>();
        for (var jobs = waiting.iterator(); jobs.hasNext() && running.size() < SEATS; ) {
            Job job = jobs.next();
            List<Integer> cores = job.ownCores() > 0 ? ownCores(job) : sharedCores();
            if (!cores.isEmpty()) {
                jobs.remove();
                running.add(new Start(job, freeSeat(), cores));
                starts.add(running.getLast());
            }
        }
        return starts;
    }

    void onEnded(Start start) {
        running.remove(start);
    }

    boolean isDone() {
        return waiting.isEmpty() && running.isEmpty();
    }

    private List<Integer> ownCores(Job job) {
        List<Integer> free = new ArrayList<>(isWaiting(false) ? setAside : all);
        running.forEach(start -> free.removeAll(start.cores()));
        int needed = canPin ? Math.min(job.ownCores(), all.size()) : all.size();
        return free.size() < needed ? List.of() : List.copyOf(free.subList(0, needed));
    }

    private List<Integer> sharedCores() {
        List<Integer> shared = new ArrayList<>(all);
        if (isWaiting(true)) {
            shared.removeAll(setAside);
        }
        double load = 0;
        for (Start start : running) {
            if (start.job().ownCores() > 0) {
                shared.removeAll(start.cores());
            } else {
                load += start.job().load();
            }
        }
        // One job may pass the limit, or light ones would keep a heavy one waiting to the end.
        return load < shared.size() ? shared : List.of();
    }

    private boolean isWaiting(boolean forOwnCores) {
        return waiting.stream().anyMatch(job -> job.ownCores() > 0 == forOwnCores);
    }

    private int freeSeat() {
        return IntStream.rangeClosed(1, SEATS)
                .filter(seat -> running.stream().noneMatch(start -> start.seat() == seat))
                .findFirst()
                .orElseThrow();
    }

    /** As many cores as let both kinds end together, or none if the largest job would not fit in them. */
    private int fairShare(List<Job> jobs) {
        double ownS = 0;
        double allS = 0;
        for (Job job : jobs) {
            ownS += job.cost().wallS() * job.ownCores();
            allS += job.cost().wallS() * (job.ownCores() > 0 ? job.ownCores() : job.load());
        }
        int share = (int) Math.min(all.size() - 1, Math.round(all.size() * ownS / Math.max(1, allS)));
        return jobs.stream().allMatch(job -> job.ownCores() <= share) ? share : 0;
    }
}
