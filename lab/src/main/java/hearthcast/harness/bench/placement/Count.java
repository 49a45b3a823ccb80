package hearthcast.harness.bench.placement;

/** What a trial counts. Each adds up over threads and hosts. */
enum Count {
    /** Datagrams that homes sent to schedulers, and got from them. */
    SENT,
    RECEIVED,

    /** All asks, and those that were made again because the last was overdue or brought too little. */
    ASKS,
    REPEATED_ASKS,

    /** Answers that did not give a viewer all that it asked for. */
    SHORT_ANSWERS,

    /** Grants that reached a holder, and those of them that their box then checked. */
    GRANTS,
    GRANTS_CHECKED,

    /** Datagrams that the kernel dropped because a socket's buffer was full. */
    GENERATOR_DROPS,
    SCHEDULER_DROPS,

    /** All of it, and the part that was spent in the kernel. */
    SCHEDULER_CPU_US,
    SCHEDULER_KERNEL_US,

    SCHEDULER_ALLOCATED_BYTES,
    SCHEDULER_LIVE_BYTES,

    /** Boxes that were asked to lend, those that were not lending when the warm-up began, and all that ever did. */
    BOXES,
    BOXES_UNREADY,
    BOXES_EVER,

    /** Boxes whose home shard was killed. */
    BOXES_ORPHANED,

    /** Wrong grants, by what was wrong. These count from the start, in or out of a trial. */
    WRONG_SEAL,
    WRONG_BOX,
    WRONG_SEGMENT,
    WRONG_PAIR,
    WRONG_TIME;

    boolean isWrong() {
        return compareTo(WRONG_SEAL) >= 0;
    }
}
