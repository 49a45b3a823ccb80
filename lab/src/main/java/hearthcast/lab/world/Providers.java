package hearthcast.lab.world;

import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.lab.scenario.Scenario;
import hearthcast.lab.world.Dice.Use;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Which ISP each home is at, and the table that its operator would load. An ISP serves every region. */
public final class Providers {
    /** Each block of homes takes two rows. */
    private static final int MOST_BLOCKS = IspTable.MAX_ROWS / 2;

    private final Dice dice;
    private final List<Locality> isps;
    private final double[] shareUpTo;
    private final int homes;
    private final int blockBits;

    Providers(Scenario.Isps spec, Dice dice, int homes) {
        this.dice = dice;
        this.homes = homes;
        isps = IntStream.range(0, spec.shares().size())
                .mapToObj(isp -> new Locality(
                        "isp-" + isp,
                        Locality.NO_REGION,
                        !spec.neverLend().contains(isp),
                        !spec.neverCross().contains(isp)))
                .toList();
        shareUpTo = new double[isps.size()];
        Arrays.setAll(shareUpTo, isp -> spec.shares().get(isp) + (isp == 0 ? 0 : shareUpTo[isp - 1]));
        blockBits = Integer.SIZE - Integer.numberOfLeadingZeros(homes / MOST_BLOCKS);
    }

    public Locality of(int home) {
        if (isps.isEmpty()) {
            return Locality.UNLISTED;
        }
        int found =
                Arrays.binarySearch(shareUpTo, dice.unit(Use.ISP, home >> blockBits, 0) * shareUpTo[isps.size() - 1]);
        return isps.get(found < 0 ? ~found : found);
    }

    public boolean differ(int home, int other) {
        return !of(home).isp().equals(of(other).isp());
    }

    /** The table that an operator would load, if each home has so many {@link Attachment} numbers: a power of two. */
    public IspTable table(int numbersEach) {
        SortedMap<Prefix, Locality> rows = new TreeMap<>();
        for (int home = 0; home < homes && !isps.isEmpty(); home += 1 << blockBits) {
            for (Prefix prefix :
                    Attachment.prefixes(home * numbersEach, blockBits + Integer.numberOfTrailingZeros(numbersEach))) {
                rows.put(prefix, of(home));
            }
        }
        return IspTable.of(rows);
    }
}
