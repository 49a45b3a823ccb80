package hearthcast.server.accounts;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.enrolment.DeviceToken;
import hearthcast.common.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/**
 * The operator's key for devices' tokens. No server has its secret half, so tokens outlast the theft and replacement of every other key.
 * Thread-safe.
 */
public final class TokenKey {
    private final byte[] secret;
    private final byte[] publicHalf = new byte[Ed25519.PUBLIC_KEY_SIZE];

    private TokenKey(byte[] secret) {
        this.secret = secret;
        Ed25519.generatePublicKey(secret, 0, publicHalf, 0);
    }

    static TokenKey fresh() {
        byte[] secret = new byte[Ed25519.SECRET_KEY_SIZE];
        new SecureRandom().nextBytes(secret);
        return new TokenKey(secret);
    }

    static TokenKey read(Path file) throws IOException {
        if (Files.size(file) != Ed25519.SECRET_KEY_SIZE) {
            throw new BadInput(file + " is damaged; copy it from a backup");
        }
        return new TokenKey(Files.readAllBytes(file));
    }

    /** The key is a {@link #publicHalf}, or empty if there is none. */
    public static boolean isGenuine(DeviceToken token, String key) {
        byte[] statement = statement(token.home(), token.account());
        return !key.isEmpty()
                && Ed25519.verify(
                        Base64.getUrlDecoder().decode(token.signature()),
                        0,
                        HexFormat.of().parseHex(key),
                        0,
                        statement,
                        0,
                        statement.length);
    }

    void write(Path file) throws IOException {
        DurableFiles.write(file, secret);
    }

    String publicHalf() {
        return HexFormat.of().formatHex(publicHalf);
    }

    /** The same id and account always give the same token. */
    DeviceToken sign(long home, String account) {
        byte[] statement = statement(home, account);
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(secret, 0, publicHalf, 0, statement, 0, statement.length, signature, 0);
        return new DeviceToken(
                home, account, Base64.getUrlEncoder().withoutPadding().encodeToString(signature));
    }

    private static byte[] statement(long home, String account) {
        return ("hearthcast device " + home + " " + account).getBytes(UTF_8);
    }
}
