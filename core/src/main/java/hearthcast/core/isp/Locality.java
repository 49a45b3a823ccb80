package hearthcast.core.isp;

/**
 * What the operator says of the homes in a prefix.
 *
 * @param isp its name, which is empty only for {@link #UNLISTED}
 * @param region its number, or {@link #NO_REGION}
 * @param lends whether they may upload to other homes
 * @param crosses whether they may exchange bytes, either way, with homes of other ISPs
 */
public record Locality(String isp, int region, boolean lends, boolean crosses) {
    public static final int NO_REGION = -1;

    /** Homes that no row covers count as one more ISP. */
    public static final Locality UNLISTED = new Locality("", NO_REGION, true, true);
}
