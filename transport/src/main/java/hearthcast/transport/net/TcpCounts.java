package hearthcast.transport.net;

/**
 * What the kernel knows of a connection's sending so far.
 *
 * @param addedBytes what it has sent beside its stream: its data packets' headers, and retransmissions
 * @param ackedBytes of the stream
 * @param isStuck whether it has timed out, and had nothing acknowledged since. A line that is only thin keeps moving.
 */
record TcpCounts(long addedBytes, long ackedBytes, boolean isStuck) {
    static final TcpCounts UNKNOWN = new TcpCounts(0, 0, false);
}
