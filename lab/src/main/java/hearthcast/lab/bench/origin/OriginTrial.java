package hearthcast.lab.bench.origin;

import hearthcast.transport.net.Loop;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Requests at a fixed rate, and what became of them. Times run from when a request was due. Thread-safe. */
final class OriginTrial {
    /** A viewer gives up on an origin that has been silent so long. */
    static final long PATIENCE_US = 1_000_000;

    private static final long NOTICE_US = 100_000;

    final double perS;
    final int requests;
    final Histogram doneUs = new ConcurrentHistogram(PATIENCE_US, 2);
    final Histogram refusedUs = new ConcurrentHistogram(PATIENCE_US, 2);
    final LongAdder wrong = new LongAdder();

    /** Of those that are lost, the ones that the generator could not send. */
    final LongAdder unsent = new LongAdder();

    private final IntUnaryOperator files;
    private final long startUs = Loop.nowUs() + NOTICE_US;
    private final LongAdder ended = new LongAdder();
    private final LongAdder doneWithinTrial = new LongAdder();
    private double cpuS;
    private long offered;

    /** @param files gives each request's file from its number */
    OriginTrial(double perS, int requests, IntUnaryOperator files) {
        this.perS = perS;
        this.requests = requests;
        this.files = files;
        offered = requests;
    }

    long dueUs(int request) {
        return startUs + (long) (request * 1e6 / perS);
    }

    int file(int request) {
        return files.applyAsInt(request);
    }

    void onDone(int request) {
        if (record(doneUs, request) && Loop.nowUs() <= dueUs(requests)) {
            doneWithinTrial.increment();
        }
    }

    void onRefused(int request) {
        record(refusedUs, request);
    }

    void onUnsent() {
        unsent.increment();
        onFailed();
    }

    void onFailed() {
        ended.increment();
    }

    /** Returns once every request has ended, having measured the server's CPU meanwhile. */
    OriginTrial await(Supplier<Duration> serverCpu) {
        Duration before = serverCpu.get();
        while (ended.sum() < requests) {
            LockSupport.parkNanos(10_000_000);
        }
        cpuS = (double) serverCpu.get().minus(before).toNanos() / 1e9;
        return this;
    }

    /** Counts the results of another at the same rate, which has ended, as its own. */
    void add(OriginTrial other) {
        offered += other.offered;
        doneUs.add(other.doneUs);
        refusedUs.add(other.refusedUs);
        wrong.add(other.wrong.sum());
        doneWithinTrial.add(other.doneWithinTrial.sum());
        cpuS += other.cpuS;
    }

    /** Only what was finished before the last request fell due, so that a queue adds nothing. */
    long inTimePerS() {
        return Math.round((double) doneWithinTrial.sum() * perS / (double) offered);
    }

    long perCpuS() {
        return Math.round((double) doneUs.getTotalCount() / Math.max(cpuS, 0.01));
    }

    /** Neither finished nor refused in time. */
    long lost() {
        return offered - doneUs.getTotalCount() - refusedUs.getTotalCount();
    }

    static double ms(Histogram timesUs, double percentile) {
        return Math.round((double) timesUs.getValueAtPercentile(percentile) / 100) / 10.0;
    }

    @Override
    public String toString() {
        return "%,.0f a second offered: %,d in time (p99 %.1f ms), %,d per CPU-second; %,d refused, %,d lost"
                .formatted(perS, inTimePerS(), ms(doneUs, 99), perCpuS(), refusedUs.getTotalCount(), lost());
    }

    private boolean record(Histogram timesUs, int request) {
        long tookUs = Loop.nowUs() - dueUs(request);
        if (tookUs <= PATIENCE_US) {
            timesUs.recordValue(Math.max(0, tookUs));
        }
        ended.increment();
        return tookUs <= PATIENCE_US;
    }
}
