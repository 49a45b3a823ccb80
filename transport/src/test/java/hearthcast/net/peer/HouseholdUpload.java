package hearthcast.net.peer;

/** An upload that fills the buffer and backs off on loss, as TCP Reno does with CUBIC's factor. */
final class HouseholdUpload {
    private static final int PACKET_BYTES = 1_500;
    private static final int ROUND_TRIP_US = 20_000;

    long deliveredBytes;

    private final Street street;
    private final long untilUs;
    private double window = 10;
    private int inFlight;
    private long recoveredUs = -1;

    HouseholdUpload(Street street, long untilUs) {
        this.street = street;
        this.untilUs = untilUs;
        fill();
    }

    private void fill() {
        for (; inFlight < window && street.nowUs < untilUs; inFlight++) {
            long sentUs = street.nowUs;
            if (!street.uplink.carry(PACKET_BYTES, () -> street.after(ROUND_TRIP_US, this::onAcknowledged))) {
                street.after(street.uplink.queueUs() + ROUND_TRIP_US, () -> onLost(sentUs));
            }
        }
    }

    private void onAcknowledged() {
        deliveredBytes += PACKET_BYTES;
        window += recoveredUs < 0 ? 1 : 1 / window;
        inFlight--;
        fill();
    }

    private void onLost(long sentUs) {
        if (sentUs > recoveredUs) {
            window = Math.max(2, 0.7 * window);
            recoveredUs = street.nowUs;
        }
        inFlight--;
        fill();
    }
}
