package hearthcast.core;

/** An IPv4 address and port in one long, so that the placement path allocates nothing. */
public final class Address {
    private Address() {}

    public static long of(int ipv4, int port) {
        return Integer.toUnsignedLong(ipv4) << 16 | port;
    }

    public static int ipv4(long address) {
        return (int) (address >>> 16);
    }

    public static int port(long address) {
        return (int) (address & 0xffff);
    }

    public static String format(long address) {
        int ip = ipv4(address);
        return (ip >>> 24) + "." + (ip >> 16 & 255) + "." + (ip >> 8 & 255) + "." + (ip & 255) + ":" + port(address);
    }
}
