package hearthcast.client.cluster;

import hearthcast.common.io.Sha256;
import hearthcast.common.tls.Authority;
import hearthcast.common.tls.Tls;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.PublicKey;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.KeyManager;

/**
 * An admin token stands for a key pair, which commands prove in the TLS handshake, so no server sees the token. One without
 * the prefix is from an earlier release or made by hand: servers know only its hash, and have to be shown it.
 *
 * <p>The token itself says which it is, so a server that has been taken cannot talk a command into showing it.
 */
public final class AdminToken {
    private static final String PREFIX = "hearthcast-key-";

    /** What a server knows: the SHA-256 of the token and of its public key, which is empty if it has none. */
    public record Hashes(String ofToken, String ofKey) {
        public static final Hashes NOBODY = new Hashes("", "");

        static Hashes parse(String text) {
            List<String> lines = text.lines().map(String::strip).toList();
            return new Hashes(lines.isEmpty() ? "" : lines.getFirst(), lines.size() < 2 ? "" : lines.get(1));
        }

        public boolean match(String token) {
            return Sha256.ofToken(token).equals(ofToken);
        }

        public boolean match(PublicKey proven) {
            return Sha256.hex(proven.getEncoded()).equals(ofKey);
        }
    }

    private AdminToken() {}

    public static boolean isKey(String token) {
        return token.startsWith(PREFIX);
    }

    /** Shows a certificate that counts only for its key. */
    public static KeyManager keyManager(String token) {
        try {
            KeyPair keys = keys(token);
            return Tls.showing(
                    new Authority("operator", secret(token)).certificate(),
                    keys.getPrivate().getEncoded());
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException(e);
        }
    }

    static String from(byte[] secret) {
        return PREFIX + HexFormat.of().formatHex(secret);
    }

    /** The text that {@link Hashes#parse} reads. */
    static String hashes(String token) {
        try {
            return Sha256.ofToken(token) + "\n"
                    + Sha256.hex(keys(token).getPublic().getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static KeyPair keys(String token) throws GeneralSecurityException {
        return Authority.keyPair(secret(token));
    }

    /** The label keeps it apart from the hash that servers hold. */
    private static byte[] secret(String token) {
        return HexFormat.of().parseHex(Sha256.ofToken("the key of " + token));
    }
}
