package hearthcast.lab.sim.net;

import java.util.Arrays;

/** A growing list of tasks with their due times. */
final class Tasks {
    /** Takes the place of a task that has left, so that the list keeps nothing alive. */
    private static final Runnable GONE = Thread::onSpinWait;

    static final int LEAST_CAPACITY = 4;

    private long[] times;
    private Runnable[] tasks;
    private int size;

    Tasks() {
        this(LEAST_CAPACITY);
    }

    Tasks(int capacity) {
        times = new long[capacity];
        tasks = new Runnable[capacity];
    }

    /** Returns the task's place. */
    int add(long dueUs, Runnable task) {
        if (size == times.length) {
            times = Arrays.copyOf(times, size * 2);
            tasks = Arrays.copyOf(tasks, size * 2);
        }
        times[size] = dueUs;
        tasks[size] = task;
        return size++;
    }

    int size() {
        return size;
    }

    /** How many tasks fit before it has to grow. */
    int capacity() {
        return times.length;
    }

    long dueUs(int place) {
        return times[place];
    }

    Runnable take(int place) {
        Runnable task = tasks[place];
        tasks[place] = GONE;
        return task;
    }

    /** For use once every task has been taken. */
    void clear() {
        size = 0;
    }
}
