package hearthcast.core.isp;

/** The ISPs of a box and of a home that it uploads to, by name. */
public record IspPair(String from, String to) {
    /** Stands for those that are too many to tell apart. */
    public static final String OTHERS = "(other)";

    public static final String UNLISTED = "(unlisted)";

    public static String nameOf(Locality locality) {
        return locality.isp().isEmpty() ? UNLISTED : locality.isp();
    }
}
