package hearthcast.server.isp;

import hearthcast.BadInput;
import hearthcast.core.isp.Prefix;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Prefixes in CIDR notation. An address alone stands for itself. */
public final class PrefixText {
    /** Java also takes {@code 10.1} and {@code 010.0.0.1}, which other programs read as other addresses. */
    private static final Pattern FORM = Pattern.compile(
            "(?<address>(?:0|[1-9]\\d{0,2})(?:\\.(?:0|[1-9]\\d{0,2})){3}|\\p{XDigit}{0,4}:[\\p{XDigit}:.]{1,44})(?: ?/ ?(?<length>\\d{1,3}))?");

    private static final int IPV6_BYTES = 2 * Long.BYTES;

    private PrefixText() {}

    public static Prefix parse(String text) {
        Matcher parts = FORM.matcher(text);
        if (!parts.matches()) {
            throw new BadInput("'" + text + "' is not a prefix, such as 192.0.2.0/24 or 2001:db8::/32");
        }
        try {
            byte[] address = InetAddress.ofLiteral(parts.group("address")).getAddress();
            boolean isIpv6 = address.length == IPV6_BYTES;
            if (!isIpv6 && text.contains(":")) {
                throw new IllegalArgumentException("write it as IPv4");
            }
            String length = parts.group("length");
            return length == null ? Prefix.ofHost(address) : Prefix.of(address, Integer.parseInt(length));
        } catch (IllegalArgumentException e) {
            throw new BadInput("'" + text + "' is not a prefix: " + e.getMessage(), e);
        }
    }

    public static String format(Prefix prefix) {
        byte[] bits = ByteBuffer.allocate(IPV6_BYTES)
                .putLong(prefix.high())
                .putLong(prefix.low())
                .array();
        return NetUtil.bytesToIpAddress(bits, 0, prefix.isIpv6() ? IPV6_BYTES : Integer.BYTES) + "/" + prefix.length();
    }
}
