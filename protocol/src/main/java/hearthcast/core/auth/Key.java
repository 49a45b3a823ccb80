package hearthcast.core.auth;

/** A 128-bit secret. */
public record Key(long k0, long k1) {
    @Override
    public String toString() {
        return "Key[secret]";
    }
}
