package hearthcast.lab.report;

import java.util.List;

/**
 * What a check learned besides violations and the score.
 *
 * @param busiestSecondBytes the most that the origin sent in any one-second window
 * @param hostsCheckedAlone how many hosts checked their own requests and handed in a summary
 */
public record Context(
        List<String> regions,
        List<Event> events,
        List<String> notApplied,
        List<String> filesCutShort,
        long clockErrorUs,
        long busiestSecondBytes,
        int hostsCheckedAlone,
        long boxes,
        long leases,
        long receiptsAcked,
        long receiptsUnanswered,
        long receiptsRejected,
        long receiptsExpired) {
    public record Event(long fromUs, long untilUs, String label) {}
}
