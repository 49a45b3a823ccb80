package hearthcast.client.cluster;

import hearthcast.common.io.Sha256;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The token in {@code join.json}. It begins with the last version of the directory before it, so that a restored control can tell
 * whether the file or its backup is the newer. Homes treat it as any text.
 */
public final class EnrolmentToken {
    /** In place of a hash, while no token may enrol. */
    public static final String NONE = "unknown";

    private static final Pattern STAMP = Pattern.compile("v(\\d{1,18})-");

    private EnrolmentToken() {}

    public static String stamped(long version, String secret) {
        return "v" + version + "-" + secret;
    }

    /**
     * The hash of the later of two tokens. Either may have leaked, so it is {@link #NONE} if nothing tells which that is.
     *
     * @param inFile has no stamp if 0.5.0 or earlier made it
     * @param version of the directory that has {@code knownHash}
     * @param isVouchedFor whether servers have shown that to be the last
     */
    public static String laterHash(String inFile, String knownHash, long version, boolean isVouchedFor) {
        Matcher stamp = STAMP.matcher(inFile);
        if (stamp.lookingAt()) {
            return Long.parseLong(stamp.group(1)) >= version ? Sha256.ofToken(inFile) : knownHash;
        }
        return isVouchedFor || knownHash.equals(Sha256.ofToken(inFile)) ? knownHash : NONE;
    }
}
