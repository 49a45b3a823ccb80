package hearthcast.protocol.auth;

/** A 128-bit secret. */
public record Key(long k0, long k1) {
    /** Stands where there is no secret. */
    public static final Key ZERO = new Key(0, 0);

    @Override
    public String toString() {
        return "Key[secret]";
    }
}
