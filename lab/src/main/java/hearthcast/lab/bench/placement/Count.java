package hearthcast.lab.bench.placement;

/** What a trial counts. Each adds up over threads and hosts. */
enum Count {
    /** Datagrams that homes sent to schedulers, and got from them. */
    SENT,
    RECEIVED,

    /** Viewers' asks, boxes' asks, and those of either that were made again because the last was overdue or brought nothing. */
    ASKS,
    COPY_ASKS,
    REPEATED_ASKS,

    /** Pools that had no sources for a request although their run was not only asked for ahead, but needed. */
    STARVED_POOLS,

    /** Viewers' first asks for a need before any kill, and those of them that were answered, however late. */
    FIRST_ASKS,
    FIRST_ANSWERS,
    /** Answers that came after their ask was overdue. */
    LATE_ANSWERS,

    /** Asks that were only for a channel's edge, and datagrams that announced edges. */
    PROBES,
    ANNOUNCEMENTS,

    /** Homes' polls for the directory, their look-ups of titles, and those of either that failed. */
    POLLS,
    LOOK_UPS,
    POLLS_FAILED,
    /** Those, and the reports that follow them, which did not go by datagram. */
    CALLS_BY_HTTP,

    /** Answers that left a viewer without sources. */
    SHORT_ANSWERS,

    /** What boxes were sent: introductions, and orders to copy or relay. */
    NOTICES,
    ORDERS,
    /** Introductions that were left to porters. */
    TIPS,

    /** Grants that reached a holder, and those of them that their box then checked. */
    GRANTS,
    GRANTS_CHECKED,

    /** Orders that a granted box still lacks. Each that no dropped datagram explains is a wrong grant. */
    UNORDERED,

    /** Datagrams that the kernel dropped because a socket's buffer was full. */
    GENERATOR_DROPS,
    SCHEDULER_DROPS,

    /** All of it, and the part that was spent in the kernel. */
    SCHEDULER_CPU_US,
    SCHEDULER_KERNEL_US,

    /** How long shards' threads were ready to run and had no core. */
    SHARDS_QUEUED_US,
    /** Asks that shards dropped because they were behind, and repeats that they ignored. */
    ASKS_SHED,
    ASKS_CROSSED,
    SCHEDULER_ALLOCATED_BYTES,
    SCHEDULER_LIVE_BYTES,

    LEDGER_CPU_US,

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
    WRONG_NUMBER,
    WRONG_TIME,

    /** The ledger's wrong verdicts and balances. */
    WRONG_CREDIT;

    boolean isWrong() {
        return compareTo(WRONG_SEAL) >= 0;
    }

    /** Unordered grants add to the wrong ones, so they must be shown for the same time. */
    boolean isOfWholeRun() {
        return isWrong() || this == UNORDERED;
    }
}
