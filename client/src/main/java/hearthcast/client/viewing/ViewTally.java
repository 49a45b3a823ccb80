package hearthcast.client.viewing;

import java.util.Locale;

/** What is added up of viewing. Each figure that an operator sees is the ratio of two. Homes count times in milliseconds. */
public enum ViewTally {
    WATCHED_SECONDS("Time that players have played or waited for a title. Its rate is the number of viewers."),
    REQUESTS("Segments of the picture that players got, and refusals."),
    REFUSED("Requests of players that ended in a 503 or a dropped connection."),
    DOWNGRADED("Segments of the picture that were below the top rung, whoever chose that."),
    STARTS("Players that began to play."),
    START_SECONDS("From their first requests to their first pictures."),
    STALLS("Times that a player's buffer ran dry, other than at a start or a seek."),
    LIVE_SEGMENTS("Live segments for which a player's delay is known."),
    BEHIND_LIVE_SECONDS("Those delays."),
    PEER_BYTES("Bytes played from boxes."),
    CENTRAL_STARTING_BYTES("Bytes played from central before any box was connected."),
    CENTRAL_NO_HOLDER_BYTES("Bytes played from central since no box was found that had them."),
    CENTRAL_UNREACHABLE_BYTES("Bytes played from central since the boxes that were named did not answer."),
    CENTRAL_BUSY_BYTES("Bytes played from central since the boxes that had them were busy or slow.");

    private final String help;

    ViewTally(String help) {
        this.help = help;
    }

    public String help() {
        return help;
    }

    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** From what homes count to the unit in the name. */
    public double scale() {
        return name().endsWith("_SECONDS") ? 1e-3 : 1;
    }

    /** More than a household reaches in {@link RecentViewing#SPAN_MS}, so that a home which lies moves the figures little. */
    public long most() {
        return name().endsWith("_BYTES") ? 1L << 29 : name().endsWith("_SECONDS") ? 1_200_000 : 200;
    }
}
